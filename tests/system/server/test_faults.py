"""A short run of the fault driver; run_faults.py makes long ones."""

import pytest

from faults.trial import run_isolated, run_trial

FAULT_COUNT = 24


# The seeds cover clusters with and without proxies, and with two and three replicas.
@pytest.mark.parametrize("seed", [0, pytest.param(1, marks=pytest.mark.sanitizer), 2, 3])
def test_history_under_random_faults_keeps_every_promise(tmp_path, seed):
    result = run_trial(tmp_path / "trial", seed, FAULT_COUNT)
    assert not result["failures"], "\n".join(result["failures"])
    assert sum(result["faults"].values()) == FAULT_COUNT


# The short queue drops packets, so that connections fall silent in TCP's retransmission backoff.
# The check reports each ESTALE of a call that was not overtaken in its own range.
def test_congested_server_fails_only_overtaken_writes(tmp_path):
    report = run_isolated("faults.congestion", tmp_path / "trial", "lists", "20mbit", "64kb", 15)
    assert report["writes"] > 0
    assert report["violations"] == []
    assert report["errors"].keys() <= {"no result", "ESTALE"}
    assert report["errors"].get("ESTALE", 0) < report["writes"] / 3
    # A resend may also yield to a concurrent write that its clock error cannot order.
    assert report["errors"].get("ESTALE", 0) - report["overtaken_writes"] < report["writes"] / 100
