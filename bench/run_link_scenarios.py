"""Measures jobs on rate-limited links, under faults, against their calculated ideal times.

Each SCENARIO, written NAME[:OPTION=VALUE,...], gets a new cluster in new namespaces. A failed call
or a wrong byte makes the exit status 1. Needs root, iproute2, nftables and /dev/fuse.
"""

import argparse
import dataclasses
import json
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from link_scenarios.cluster import Cluster
from link_scenarios.options import Options
from link_scenarios.scenarios import SCENARIOS, Scenario

ISOLATION_COMMAND = [
    "setpriv", "--pdeathsig=KILL", "unshare", "--net", "--pid", "--mount-proc", "--kill-child",
]  # fmt: skip


def parse_scenario(text: str) -> tuple[Scenario, Options]:
    name, _, overrides = text.partition(":")
    if name not in SCENARIOS:
        raise ValueError(f"unknown scenario {name!r}; expected one of {list(SCENARIOS)}")
    scenario, defaults = SCENARIOS[name]
    options = Options()
    options.apply_overrides(f"{defaults},{overrides}")
    return scenario, options


def run_isolated(text: str, directory: Path) -> None:
    """Run as process 1, whose exit ends the nodes and removes the mounts."""
    scenario, options = parse_scenario(text)
    cluster = Cluster(directory, options)
    try:
        cluster.start_nodes()
        print(json.dumps(list(scenario(cluster))))
    finally:
        if options.log_directory:
            shutil.copytree(directory / "logs", options.log_directory, dirs_exist_ok=True)


def run_scenario(text: str) -> list[tuple[str, float]]:
    with tempfile.TemporaryDirectory(prefix="ldfs-scenario-") as directory:
        command = [*ISOLATION_COMMAND, sys.executable, __file__, text, f"--isolated={directory}"]
        result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    return list(json.loads(result.stdout)) if result.returncode == 0 else [("failed", 1)]


def parse_arguments() -> argparse.Namespace:
    defaults = " ".join(f"{name}={value}" for name, value in dataclasses.asdict(Options()).items())
    epilog = f"Scenarios: {', '.join(SCENARIOS)}. Options: {defaults}"
    parser = argparse.ArgumentParser(description=__doc__, epilog=epilog)
    parser.add_argument("scenarios", nargs="+", metavar="SCENARIO")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1, help="clusters at once; each needs 4 cores")
    parser.add_argument("--isolated", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    try:
        for text in arguments.scenarios:
            parse_scenario(text)
    except ValueError as error:
        parser.error(str(error))
    return arguments


def main() -> int:
    arguments = parse_arguments()
    if arguments.isolated:
        run_isolated(arguments.scenarios[0], arguments.isolated)
        return 0
    texts = arguments.scenarios * arguments.repeats
    results: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for text, figures in zip(texts, executor.map(run_scenario, texts), strict=True):
            for name, value in figures:
                results[text][name].append(f"{value:.3g}")
    for text, values in results.items():
        print(text, *(f"{name}={','.join(items)}" for name, items in values.items()))
    return int(any("failed" in values for values in results.values()))


if __name__ == "__main__":
    sys.exit(main())
