"""Seeded random loads and faults on the real programs, with checkers independent of `ldfs check`.

The seed fixes the calls and faults, but not their timing, so the test command does not run these.
"""

import itertools
import os
import time
from collections.abc import Iterator

SEED = int(os.environ.get("LDFS_CAMPAIGN_SEED", "1"))
DURATION = float(os.environ.get("LDFS_CAMPAIGN_SECONDS", "60"))


def count_rounds() -> Iterator[int]:
    """Yield 0, 1, 2 and so on for DURATION seconds."""
    deadline = time.monotonic() + DURATION
    return itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count())
