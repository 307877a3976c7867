#!/usr/bin/python3
"""Runs clusters of real processes under recorded load and random faults, and checks the history."""

import argparse
import itertools
import os
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from faults.single_faults import FAULT_NAMES
from faults.trial import run_isolated, run_trial
from harness.build import BUILD_DIRECTORY


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--trials", type=int, default=21, help="clusters to run")
    parser.add_argument("--faults", type=int, default=48, help="faults in each trial")
    parser.add_argument(
        "--long-rounds",
        type=int,
        default=2,
        help="further rounds in each trial, whose faults last 60 s",
    )
    parser.add_argument(
        "--single-faults",
        action="store_true",
        help="instead, hold each single fault during a checkpoint and its restore",
    )
    parser.add_argument(
        "--encode", action="store_true", help="use 7 to 9 servers, and encode the files throughout"
    )
    parser.add_argument("--first-seed", type=int, default=0, help="seed of the first trial")
    default_job_count = max(1, len(os.sched_getaffinity(0)) // 4)
    parser.add_argument("--jobs", type=int, default=default_job_count, help="concurrent trials")
    parser.add_argument(
        "--output", type=Path, default=BUILD_DIRECTORY, help="directory for the clusters' data"
    )
    return parser.parse_args()


def run_single_faults(output_directory: Path, job_count: int) -> int:
    """Run each fault with 1 to 4 disks and 2 or 3 replicas, and return the number of failures."""

    def run_case(case: tuple[int, int, str]) -> bool:
        directory = output_directory / "{2}-{0}-disks-{1}-replicas".format(*case)
        failures = run_isolated("faults.single_faults", directory.resolve(), *case)
        print(
            f"{directory.name}: {'FAILED' if failures else 'ok'}", *failures, sep="\n", flush=True
        )
        if not failures:
            shutil.rmtree(directory)
        return bool(failures)

    with ThreadPoolExecutor(job_count) as executor:
        return sum(executor.map(run_case, itertools.product(range(1, 5), (2, 3), FAULT_NAMES)))


def report_verdict(output_directory: Path, failed_count: int) -> int:
    if failed_count:
        print(f"The failed trials' logs, histories and disks are in {output_directory}")
    else:
        output_directory.rmdir()
    return 1 if failed_count else 0


def main() -> int:
    arguments = parse_arguments()
    output_directory = Path(tempfile.mkdtemp(prefix="faults-", dir=arguments.output))
    if arguments.single_faults:
        return report_verdict(output_directory, run_single_faults(output_directory, arguments.jobs))
    start_time = time.monotonic()
    results = []
    with ThreadPoolExecutor(arguments.jobs) as executor:
        trials = [
            executor.submit(
                run_trial,
                output_directory / f"seed-{seed}",
                seed,
                arguments.faults,
                arguments.long_rounds,
                arguments.encode,
            )
            for seed in range(arguments.first_seed, arguments.first_seed + arguments.trials)
        ]
        try:
            for trial in as_completed(trials):
                results.append(result := trial.result())
                verdict = "FAILED" if result["failures"] else "ok"
                heading = "seed {seed} {configuration}, {calls} calls:".format_map(result)
                print(f"{heading} {verdict}", *result["failures"], sep="\n", flush=True)
        finally:
            executor.shutdown(cancel_futures=True)

    for key in ("faults", "encodings", "errors"):
        counts: Counter[str] = sum((Counter(result[key]) for result in results), Counter())
        print(f"{counts.total()} {key}: {dict(counts.most_common())}")
    print(
        f"{sum(result['calls'] for result in results)} calls, {time.monotonic() - start_time:.0f} s"
    )
    failed_count = sum(bool(result["failures"]) for result in results)
    print(f"{len(results) - failed_count} passed, {failed_count} failed")
    return report_verdict(output_directory, failed_count)


if __name__ == "__main__":
    sys.exit(main())
