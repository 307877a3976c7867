"""Which hosts take part, and which ranks they run."""

import collections
import itertools
import math
import statistics
from collections.abc import Iterable, Mapping, Sequence


def choose_excluded_hosts(
    roles: Mapping[int, str],
    speeds: Mapping[int, float],
    missing_links: Iterable[tuple[int, int]],
    max_fraction: float,
    min_speed_fraction: float,
) -> dict[int, str]:
    """Return the reason for each host to leave out: at most `max_fraction` of a role, rounded up.

    One end of each missing link goes, starting with the host that lacks the most. Then the clients
    below `min_speed_fraction` of the median go, slowest first. The coordinator stays.
    """
    limits = {
        role: math.ceil(max_fraction * count)
        for role, count in collections.Counter(roles.values()).items()
    }
    reasons = {}
    links = {frozenset(link) for link in missing_links if set(link) <= roles.keys()}
    while True:
        counts = collections.Counter(itertools.chain.from_iterable(links))
        candidates = [index for index in counts if index != 0 and limits[roles[index]] > 0]
        if not candidates:
            break
        worst = max(
            candidates,
            key=lambda index: (counts[index], roles[index] == "client", roles[index] == "server"),
        )
        reasons[worst] = f"{counts[worst]} missing links"
        limits[roles[worst]] -= 1
        links = {link for link in links if worst not in link}

    clients = sorted((index for index in roles if roles[index] == "client"), key=speeds.__getitem__)
    for index in clients:
        fraction = speeds[index] / statistics.median(speeds[index] for index in clients)
        if fraction >= min_speed_fraction or limits["client"] == 0:
            break
        if index not in reasons:
            reasons[index] = f"{fraction:.0%} of the median speed"
            limits["client"] -= 1
    return reasons


def assign_ranks(ranks: range, hosts: Sequence[int]) -> dict[int, range]:
    """Give each host consecutive ranks. The first hosts take the remainder."""
    share, remainder = divmod(len(ranks), len(hosts))
    starts = [index * share + min(index, remainder) for index in range(len(hosts) + 1)]
    parts = (ranks[start:end] for start, end in itertools.pairwise(starts))
    return {host: part for host, part in zip(hosts, parts, strict=True) if part}


def reassign_ranks(failed_ranges: Sequence[range], hosts: Sequence[int]) -> dict[int, range]:
    """Spread the ranges over `hosts`. Return nothing if there are more ranges than hosts."""
    assignment: dict[int, range] = {}
    if len(failed_ranges) <= len(hosts):
        for index, ranks in enumerate(failed_ranges):
            assignment |= assign_ranks(ranks, hosts[index :: len(failed_ranges)])
    return assignment
