#!/usr/bin/python3
"""Ranks open one file with O_TRUNC, write it over saturated links while a server fails, overwrite
it with shifted ranks and restore it. Fails on any failed call or wrong byte."""

import argparse
import json
import shutil
import sys
import tempfile
from pathlib import Path

from faults.overwrite import FAULTS, PHASES, Job
from faults.trial import run_isolated
from harness.build import BUILD_DIRECTORY


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--ranks", dest="rank_count", type=int, help="on 8 hosts; at least 8")
    parser.add_argument("--clients-per-host", type=int, help="which the ranks of a host share")
    parser.add_argument("--records-per-rank", type=int, help="of 47,008 bytes")
    parser.add_argument("--link-rate", help="of each of the 6 servers, in the syntax of tc")
    parser.add_argument("--fault", choices=FAULTS, help="what happens to the server")
    parser.add_argument("--failure-phase", choices=PHASES, help="when it happens")
    parser.add_argument("--output", type=Path, help="directory for the cluster's data")
    parser.set_defaults(**vars(Job()), output=BUILD_DIRECTORY)
    options = vars(parser.parse_args())
    directory = Path(tempfile.mkdtemp(prefix="overwrite-", dir=options.pop("output"))).resolve()
    result = run_isolated("faults.overwrite", json.dumps(options), directory / "cluster")
    print(f"seconds: {result['seconds']}", *result["failures"], sep="\n")
    if result["failures"]:
        print(f"FAILED; the logs and disks are in {directory}")
        return 1
    shutil.rmtree(directory)
    print("passed")
    return 0


if __name__ == "__main__":
    sys.exit(main())
