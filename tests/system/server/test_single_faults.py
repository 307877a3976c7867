"""A sample of `run_faults.py --single-faults`."""

import shutil

import pytest

from faults.trial import run_isolated


@pytest.mark.parametrize(
    ("disk_count", "replicas", "fault_name"),
    [
        (4, 2, "no_packets_with_one_server"),
        (1, 3, "no_packets_with_servers"),
        (2, 2, "no_large_packets_with_servers_and_clients"),
        (3, 3, "no_large_packets_with_servers"),
    ],
)
def test_checkpoints_are_restored_during_a_lasting_fault(
    tmp_path, disk_count, replicas, fault_name
):
    directory = tmp_path / "trial"
    failures = run_isolated("faults.single_faults", directory, disk_count, replicas, fault_name)
    assert not failures, "\n".join(failures)
    shutil.rmtree(directory)


@pytest.mark.parametrize("peers", ["clients", "all"])
def test_packet_loss_delays_no_call_for_seconds(tmp_path, peers):
    directory = tmp_path / "trial"
    fault_name = f"packet_loss_with_{peers}"
    failures = run_isolated("faults.single_faults", directory, 1, 2, fault_name, "3s")
    assert not failures, "\n".join(failures)
    shutil.rmtree(directory)
