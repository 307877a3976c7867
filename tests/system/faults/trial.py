"""One cluster's run from its start to the verdict.

Usage: trial.py DIRECTORY SEED FAULT_COUNT LONG_ROUND_COUNT HAS_ENCODINGS
"""

import json
import logging
import os
import shutil
import subprocess
import sys
from dataclasses import asdict
from pathlib import Path
from typing import Any

from faults.hosts import Configuration, IsolatedCluster
from faults.injector import FaultInjector
from faults.network import ISOLATION_COMMAND

FAULTS_PER_ROUND = 12
EXPECTED_ERRORS = {"ETIMEDOUT", "ESTALE", "ENOENT", "ENOLCK", "no result"}
LOGGER = logging.getLogger(__name__)


def get_configuration(seed: int, has_encodings: bool = False) -> Configuration:
    """Every 36 consecutive seeds cover all configurations."""
    return Configuration(
        replicas=3 if seed % 3 == 2 else 2,
        has_proxies=seed % 4 < 2,
        contended_workload="growth"
        if seed % 7 == 6
        else ("readers", "zipf", "truncate")[(seed + seed // 12) % 3],
        has_encodings=has_encodings,
    )


def run_isolated(module: str, *arguments: object) -> Any:
    """Run `module` in new namespaces, and return its JSON output."""
    command = [*ISOLATION_COMMAND, sys.executable, "-m", module, *map(str, arguments)]
    return json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[1]))


def run_trial(
    directory: Path,
    seed: int,
    fault_count: int,
    long_round_count: int = 0,
    has_encodings: bool = False,
) -> Any:
    """Return the result of a trial in new namespaces. `directory` is kept only if it failed."""
    result = run_isolated(
        "faults.trial", directory.resolve(), seed, fault_count, long_round_count, int(has_encodings)
    )
    if not result["failures"]:
        shutil.rmtree(directory)
    return result


def record_history(injector: FaultInjector, fault_count: int, long_round_count: int) -> None:
    cluster = injector.cluster
    cluster.start_nodes()
    injector.wait_until_recovered()
    cluster.start(*cluster.client_hosts)
    for _ in range(long_round_count):
        injector.run_long_round()
    for injected_count in range(0, fault_count, FAULTS_PER_ROUND):
        injector.run_round(min(FAULTS_PER_ROUND, fault_count - injected_count))
    cluster.terminate(*cluster.client_hosts)
    cluster.run(*cluster.get_record_arguments("client-0"), "--workload=final-read")


def find_failures(report: Any) -> list[str]:
    failures = [f"{entry['kind']}: {entry['explanation']}" for entry in report["violations"]]
    if report["errors"].keys() - EXPECTED_ERRORS:
        failures.append(f"unexpected errors among {report['errors']}")
    if report["unread_bytes"] > 0:
        failures.append(f"the final read missed {report['unread_bytes']} written bytes")
    if report["writes"] == 0:
        failures.append("no write succeeded")
    return failures


def main() -> None:
    if os.getpid() != 1:
        sys.exit("a trial changes its network and mounts; start it with run_trial()")
    directory = Path(sys.argv[1])
    seed, fault_count, long_round_count, has_encodings = map(int, sys.argv[2:])
    directory.mkdir(parents=True)
    logging.basicConfig(
        filename=directory / "faults.log",
        format="%(asctime)s %(threadName)s: %(message)s",
        level=logging.INFO,
    )
    cluster = IsolatedCluster(directory, get_configuration(seed, bool(has_encodings)))
    injector = FaultInjector(cluster, seed)
    failures = []
    try:
        record_history(injector, fault_count, long_round_count)
    except (AssertionError, TimeoutError, subprocess.SubprocessError) as error:
        LOGGER.exception("status: %s", cluster.run("status", expected_status=None).stdout)
        failures.append(str(error))
    cluster.kill("collector-0")
    verification = cluster.run(
        "check", "verify", cluster.history_directory, "--json", expected_status=None, timeout=None
    )
    report = json.loads(verification.stdout or "{}")
    failures += find_failures(report) if report else [verification.stderr]
    result = {
        "seed": seed,
        "configuration": asdict(cluster.configuration),
        "faults": injector.fault_counts,
        "calls": report.get("calls", 0),
        "encodings": injector.encoder.result_counts if injector.encoder else {},
        "errors": report.get("errors", {}),
        "failures": failures + cluster.find_crash_reports(),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
