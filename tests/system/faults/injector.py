"""The faults, and the budget that keeps them within P7's limits."""

import contextlib
import itertools
import logging
import os
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from faults.encoder import FileEncoder
from faults.hosts import IsolatedCluster, get_role
from harness.manager_damage import DAMAGE_KINDS, FILE_PATTERNS, damage_file, find_files
from harness.process import get_child_pids, is_stopped, send_signal, wait_until

T = TypeVar("T")

MAX_CONCURRENT_FAULT_COUNT = 3
# A fault on stalled clients tests little, so it waits a while for about 300 more calls.
PROGRESS_HISTORY_BYTES = 20_000
MAX_PROGRESS_WAIT_SECONDS = 3
# In seconds. The longest outlasts failure detection and the backfill grace period together.
FAULT_DURATIONS = (0.0, 0.1, 0.4, 0.7, 1.3, 2.0, 3.0)
# Outlasts every timeout of clients, leases and TCP keepalives.
LONG_FAULT_SECONDS = 60.0
LOGGER = logging.getLogger(__name__)


class NoTargetError(Exception):
    """The fault does not apply now, so another is drawn."""


class FaultInjector:
    """Each fault is a method that returns once it has ended the fault."""

    def __init__(self, cluster: IsolatedCluster, seed: int) -> None:
        self.cluster = cluster
        self.fault_counts: Counter[str] = Counter()
        self._random = random.Random(seed)
        self._lock = threading.Lock()
        self._busy_nodes: set[str] = set()
        # The nodes whose disk has failed since the cluster last had all of its copies.
        self._damaged_nodes: set[str] = set()
        self._snapshots: dict[str, Path] = {}
        self._drained_servers: set[str] = set()
        self._spares_managers = False
        self._fault_durations: tuple[float, ...] = FAULT_DURATIONS
        self._rule_numbers = itertools.count()
        self._fault_weights: dict[Callable[[], None], int] = {
            self.kill_node: 8,
            self.terminate_node: 4,
            self.pause_node: 8,
            self.power_off_host: 5,
            self.kill_client: 4,
            self.pause_client: 3,
            self.isolate_host: 5,
            self.isolate_server_with_clients: 6,
            self.split_network: 3,
            self.hold_traffic: 14,
            self.lose_replies: 5,
            self.cut_batches: 8,
            self.wipe_disk: 6,
            self.roll_back_disk: 12,
            self.corrupt_disk: 4,
            self.corrupt_manager: 8,
            self.add_server: 2,
            self.drain_server: 2,
        }
        self.encoder = FileEncoder(cluster, seed) if cluster.configuration.has_encodings else None

    def run_round(self, fault_count: int) -> None:
        """Inject `fault_count` overlapping faults, then require a full recovery."""
        with self.encoder.run_encodings() if self.encoder else contextlib.nullcontext():
            self._inject_faults(fault_count)
        self.wait_until_recovered()

    def _inject_faults(self, fault_count: int) -> None:
        kills_cluster = self._random.randrange(3) == 0
        if kills_cluster:
            self._run_fault(self.kill_cluster)
        # Failover needs the managers, so some rounds spare them.
        self._spares_managers = self._random.randrange(2) == 0
        with ThreadPoolExecutor(self._random.randint(1, MAX_CONCURRENT_FAULT_COUNT)) as executor:
            faults = list(self._fault_weights)
            list(executor.map(self._inject_fault, [faults] * (fault_count - kills_cluster)))

    def run_long_round(self) -> None:
        """Hold up to three faults for LONG_FAULT_SECONDS, then require a full recovery."""
        faults: list[Callable[[], None]] = [
            self.kill_node,
            self.pause_node,
            self.power_off_host,
            self.pause_client,
            self.isolate_host,
            self.isolate_server_with_clients,
            self.split_network,
            self.hold_traffic,
        ]
        self._spares_managers = False
        self._fault_durations = (LONG_FAULT_SECONDS,)
        fault_count = self._random.randint(1, MAX_CONCURRENT_FAULT_COUNT)
        with ThreadPoolExecutor(fault_count) as executor:
            list(executor.map(self._inject_fault, [faults] * fault_count))
        self._fault_durations = FAULT_DURATIONS
        self.wait_until_recovered()

    def wait_until_recovered(self) -> None:
        def is_recovered() -> bool:
            cluster.require_running(*cluster.get_node_names())
            return (
                all(map(cluster.is_etcd_voter, cluster.managers)) and cluster.get_health() == "ok"
            )

        cluster = self.cluster
        threading.current_thread().name = "recovery"
        LOGGER.info("begins")
        wait_until(is_recovered, "all managers vote and health is ok")
        # A corrupt copy counts against the budget until a scrub has repaired it.
        LOGGER.info("scrub: %s", cluster.run_json("scrub"))
        wait_until(is_recovered, "health is ok after the scrub")
        self._damaged_nodes.clear()

    def kill_node(self) -> None:
        with self._reserve_node(self._get_nodes()) as name:
            self._restart_node(name, self._wait_randomly)

    def kill_cluster(self) -> None:
        """Kill all servers or all nodes. The first to return has an old disk.

        The first manager to return has damaged files, unless it has that old disk.
        """
        names = self._random.choice(
            [self.cluster.servers, self.cluster.servers + self.cluster.managers]
        )
        names = self._random.sample(names, len(names))
        LOGGER.info("start order %s", names)
        snapshot = self._take_snapshot(names[0])
        self._damaged_nodes.add(names[0])
        self._wait_for_progress()
        self.cluster.kill(*names)
        self.cluster.restore_disk(names[0], snapshot)
        managers = [name for name in names if name in self.cluster.managers]
        if managers and managers[0] != names[0]:
            self._damaged_nodes.add(managers[0])
            self._damage_manager_files(managers[0])
        for name in names:
            self.cluster.start(name)
            time.sleep(self._random.uniform(0, 0.7))

    def terminate_node(self) -> None:
        with self._reserve_node(self._get_nodes()) as name:
            self.cluster.terminate(name)
            self._wait_randomly()
            self.cluster.start(name)

    def pause_node(self) -> None:
        """Pause a server, or a manager, its etcd member or both."""
        with self._reserve_node(self._get_nodes()) as name:
            pid = self.cluster.get_pid(name)
            self._pause_processes(self._draw_subset([pid, *get_child_pids(pid)]))

    def power_off_host(self) -> None:
        """Kill a host's processes without letting their peers see the connections close."""
        with self._reserve_node(self._get_hosts()) as name:
            with self._drop_packets(self._get_links([name])):
                self.cluster.kill(name)
                self._wait_randomly()
            self.cluster.start(name)

    def kill_client(self) -> None:
        with self._reserve_node(self.cluster.client_hosts) as name:
            send_signal(self._draw_clients(name), signal.SIGKILL)

    def pause_client(self) -> None:
        with self._reserve_node(self.cluster.client_hosts) as name:
            self._pause_processes(self._draw_clients(name))

    def isolate_host(self) -> None:
        self._partition_hosts([self._random.choice(self._get_hosts())])

    def isolate_server_with_clients(self) -> None:
        """Leave some clients with a deposed primary, while the others write to its successor."""
        side = [
            self._random.choice(self.cluster.servers),
            *self._random.sample(self.cluster.client_hosts, 3),
        ]
        with self._drop_packets(self._get_links(side)):
            time.sleep(max(self._fault_durations))

    def split_network(self) -> None:
        hosts = self._get_hosts()
        self._partition_hosts(self._random.sample(hosts, len(hosts) // 2))

    def hold_traffic(self) -> None:
        """Hold one direction between a host and some servers; perhaps kill clients meanwhile."""
        if not self.cluster.configuration.has_proxies:
            raise NoTargetError
        direction = self._random.choice(["requests", "replies"])
        servers = self._draw_subset(self.cluster.servers)
        with self._reserve_node(self._get_hosts() + 2 * self.cluster.client_hosts) as peer:
            LOGGER.info("hold the %s between %s and %s", direction, peer, servers)
            for server in servers:
                self.cluster.send_proxy_command(server, "hold", direction, peer)
            if peer in self.cluster.client_hosts and self._random.randrange(2) == 0:
                time.sleep(0.1)
                send_signal(self._draw_clients(peer), signal.SIGKILL)
            self._wait_randomly()
            action = self._random.choice(["release", "discard"])
            for server in servers:
                self.cluster.send_proxy_command(server, action, direction, peer)

    def lose_replies(self) -> None:
        """Repeatedly close connections whose requests have been served, so that they are resent."""
        if not self.cluster.configuration.has_proxies:
            raise NoTargetError
        links = list(
            itertools.product(self.cluster.servers, self._draw_subset(self.cluster.client_hosts))
        )
        LOGGER.info("begins")
        for action, seconds in 10 * [("hold", 0.05), ("discard", 0.2)]:
            for server, peer in links:
                self.cluster.send_proxy_command(server, action, "replies", peer)
            time.sleep(seconds)

    def cut_batches(self) -> None:
        """Close connections of clients and primaries at arbitrary bytes of their batches."""
        if not self.cluster.configuration.has_proxies:
            raise NoTargetError
        direction = self._random.choice(["requests", "requests", "replies"])
        peers = self._draw_subset(self.cluster.client_hosts + self.cluster.servers)
        links = list(itertools.product(self.cluster.servers, peers))
        LOGGER.info("cut the %s of %s", direction, peers)
        for action, seconds in (("cut", self._random.uniform(0.5, 2)), ("end-cut", 0)):
            for server, peer in links:
                self.cluster.send_proxy_command(server, action, direction, peer)
            time.sleep(seconds)

    def wipe_disk(self) -> None:
        with self._reserve_node(self._get_nodes(), damages_disk=True) as name:
            self._restart_node(name, lambda: self.cluster.wipe_disk(name))

    def roll_back_disk(self) -> None:
        """Restore an image from a moment ago, or from the node's previous rollback."""
        with self._reserve_node(self._get_nodes(), damages_disk=True) as name:
            if name not in self._snapshots:
                self._snapshots[name] = self._take_snapshot(name)
                self._wait_randomly()
            self._restart_node(name, lambda: self.cluster.restore_disk(name, self._snapshots[name]))

    def corrupt_disk(self) -> None:
        with self._reserve_node(self.cluster.servers, damages_disk=True) as name:
            self._restart_node(name, lambda: self._damage_segments(name))

    def corrupt_manager(self) -> None:
        """Damage files of a manager, while it is stopped or while it runs.

        It restarts in both cases, since damage that it has not found yet would outlast the round.
        """
        if self._spares_managers:
            raise NoTargetError
        with self._reserve_node(self.cluster.managers, damages_disk=True) as name:
            if self._random.randrange(2) == 0:
                self._restart_node(name, lambda: self._damage_manager_files(name))
            else:
                with self._pause_with_children(name):
                    self._damage_manager_files(name)
                self._wait_randomly()
                self._restart_node(name, lambda: None)

    def add_server(self) -> None:
        with self._lock:
            if not self.cluster.unused_servers:
                raise NoTargetError
            LOGGER.info("add %s", self.cluster.unused_servers[0])
            self.cluster.add_servers(1)

    def drain_server(self) -> None:
        """Start a drain that leaves a spare. It proceeds during the following faults."""
        with self._lock:
            active_servers = sorted(set(self.cluster.servers) - self._drained_servers)
            if len(active_servers) <= self.cluster.configuration.get_min_server_count():
                raise NoTargetError
            name = active_servers[0]
            self._drained_servers.add(name)
        # It fails while other faults leave the managers without a quorum.
        wait_until(
            lambda: (
                self.cluster.run(
                    "server", "drain", name, "--no-wait", expected_status=None
                ).returncode
                == 0
            ),
            f"{name} is draining",
        )
        LOGGER.info("%s is draining", name)

    def _wait_for_progress(self) -> None:
        expected_size = self.cluster.get_history_size() + PROGRESS_HISTORY_BYTES
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: self.cluster.get_history_size() > expected_size,
                "clients make progress",
                MAX_PROGRESS_WAIT_SECONDS,
            )

    def _inject_fault(self, faults: list[Callable[[], None]]) -> None:
        self._wait_for_progress()
        weights = [self._fault_weights[fault] for fault in faults]
        while True:
            with contextlib.suppress(NoTargetError):
                return self._run_fault(self._random.choices(faults, weights)[0])

    def _run_fault(self, fault: Callable[[], None]) -> None:
        threading.current_thread().name = fault.__name__
        fault()
        with self._lock:
            prefix = "" if self._fault_durations == FAULT_DURATIONS else "long_"
            self.fault_counts[prefix + fault.__name__] += 1

    def _get_nodes(self) -> list[str]:
        return self.cluster.servers + ([] if self._spares_managers else self.cluster.managers)

    def _get_hosts(self) -> list[str]:
        return self._get_nodes() + self.cluster.client_hosts

    def _get_links(self, side: list[str]) -> list[tuple[str, str]]:
        """Return the links from `side` to the other hosts, followed by the reverse links."""
        others = [name for name in self.cluster.network.addresses if name not in side]
        return [*itertools.product(side, others), *itertools.product(others, side)]

    def _wait_randomly(self) -> None:
        time.sleep(self._random.choice(self._fault_durations))

    def _draw_subset(self, elements: list[T]) -> list[T]:
        """Return a random subset, which is empty only if `elements` is."""
        return elements and self._random.sample(elements, self._random.randint(1, len(elements)))

    def _draw_clients(self, host: str) -> list[int]:
        return self._draw_subset(get_child_pids(self.cluster.get_pid(host)))

    def _is_within_disk_budget(self, name: str) -> bool:
        role = get_role(name)
        budget = self.cluster.configuration.replicas - 1 if role == "server" else 1
        return sum(get_role(other) == role for other in self._damaged_nodes | {name}) <= budget

    @contextlib.contextmanager
    def _reserve_node(self, names: list[str], damages_disk: bool = False) -> Iterator[str]:
        """Choose one of `names` that no other fault is using."""
        with self._lock:
            name = self._random.choice(names)
            if name in self._busy_nodes or (damages_disk and not self._is_within_disk_budget(name)):
                raise NoTargetError
            self._busy_nodes.add(name)
            if damages_disk:
                self._damaged_nodes.add(name)
        self.cluster.require_running(name)
        LOGGER.info("begins on %s", name)
        yield name
        LOGGER.info("ends on %s", name)
        self._busy_nodes.remove(name)

    @contextlib.contextmanager
    def _drop_packets(self, links: list[tuple[str, str]]) -> Iterator[None]:
        rule_name = f"partition{next(self._rule_numbers)}"
        LOGGER.info("%s drops %s", rule_name, " ".join(map(">".join, links)))
        self.cluster.network.drop_packets(rule_name, links)
        yield
        self.cluster.network.remove_rule(rule_name)
        LOGGER.info("%s ends", rule_name)

    def _partition_hosts(self, side: list[str]) -> None:
        """Cut both directions, one direction, or random links between `side` and the others."""
        links = self._get_links(side)
        half = len(links) // 2
        variants = [links, links, links[:half], links[half:], self._draw_subset(links)]
        with self._drop_packets(self._random.choice(variants)):
            self._wait_randomly()

    def _pause_processes(self, pids: list[int]) -> None:
        send_signal(pids, signal.SIGSTOP)
        self._wait_randomly()
        send_signal(pids, signal.SIGCONT)

    @contextlib.contextmanager
    def _pause_with_children(self, name: str) -> Iterator[None]:
        self.cluster.pause(name)
        pid = self.cluster.get_pid(name)
        children = get_child_pids(pid)
        send_signal(children, signal.SIGSTOP)
        wait_until(lambda: all(map(is_stopped, children)), "etcd is stopped")
        yield
        send_signal([pid, *children], signal.SIGCONT)

    def _take_snapshot(self, name: str) -> Path:
        with self._pause_with_children(name):
            return self.cluster.snapshot_disk(name)

    def _restart_node(self, name: str, action_while_stopped: Callable[[], None]) -> None:
        self.cluster.kill(name)
        action_while_stopped()
        self.cluster.start(name)

    def _damage_manager_files(self, name: str) -> None:
        for file_kind in self._draw_subset(list(FILE_PATTERNS)):
            for path in find_files(self.cluster.get_data_directory(name), file_kind):
                damage_kind = self._random.choice(DAMAGE_KINDS)
                LOGGER.info("%s %s", damage_kind, path)
                damage_file(path, damage_kind, self._random, self._random.choice([1, 10, 100]))

    def _damage_segments(self, name: str) -> None:
        """Delete, shorten or overwrite a few bytes of some segment files."""
        for path in self._draw_subset(
            sorted(self.cluster.get_data_directory(name).rglob("segment*"))
        ):
            offset = self._random.randint(0, path.stat().st_size)
            match self._random.randrange(8):
                case 0:
                    path.unlink()
                case 1:
                    os.truncate(path, offset)
                case _:
                    with path.open("r+b") as segment:
                        segment.seek(offset)
                        segment.write(self._random.randbytes(4))
