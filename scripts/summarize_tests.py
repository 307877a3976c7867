"""Prints the logs of the failed stages of test.sh and the totals of its JUnit reports."""

import os
import re
import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

LOG_TAIL_LINE_COUNT = 300
CTEST_PROGRESS = re.compile(r"^ +Start +\d+: | Passed +[\d.]+ sec$")


def get_outcome(test_case: ElementTree.Element) -> str:
    tags = {child.tag for child in test_case}
    if tags & {"failure", "error"}:
        return "failed"
    if test_case.find("skipped[@type='pytest.xfail']") is not None:
        return "expected_failure"
    return "skipped" if "skipped" in tags else "passed"


def main() -> int:
    results_directory = Path(sys.argv[1])
    counts_by_stage = {
        report.stem: Counter(map(get_outcome, ElementTree.parse(report).iter("testcase")))
        for report in results_directory.glob("*.xml")
    }
    for stage in (results_directory / "failed-stages").read_text().split():
        log_path = results_directory / f"{stage}.log"
        log = log_path.read_text(errors="replace")
        lines = [line for line in log.splitlines() if not CTEST_PROGRESS.search(line)]
        print(f"\n==== {log_path}", *lines[-LOG_TAIL_LINE_COUNT:], sep="\n")
        # A stage that failed outside any test case, such as a build, counts as one failure.
        counts = counts_by_stage.setdefault(stage, Counter())
        counts["failed"] = max(counts["failed"], 1)

    totals: Counter[str] = sum(counts_by_stage.values(), Counter())
    if totals["expected_failure"]:
        print(f"Tests of known issues that failed as expected: {totals['expected_failure']}")
    if totals["skipped"] and os.environ.get("CI") == "true":
        print(f"With CI=true, skipped tests count as failed; see the logs in {results_directory}")
        totals["failed"] += totals.pop("skipped")
    skipped = f", {totals['skipped']} skipped" if totals["skipped"] else ""
    print(f"{totals['passed']} passed, {totals['failed']} failed{skipped}")
    return 1 if totals["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
