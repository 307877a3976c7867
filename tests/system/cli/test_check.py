"""`ldfs check record`, `collect` and `verify` as a site would run them."""

import contextlib
import shutil
import signal
import socket
import subprocess
import time

import pytest

from harness.build import LDFS_PROGRAM
from harness.process import get_child_pids, run_ldfs, send_signal, wait_until

RECORD_SIZE = 47_008
RECORD_COUNT = 100
CHECKPOINT_OPTIONS = ["--workload=checkpoint", "--rounds=2", f"--size={RECORD_COUNT * RECORD_SIZE}"]


@pytest.fixture
def collector_port(tmp_path):
    command = [LDFS_PROGRAM, "check", "collect", "--listen=127.0.0.1:0"]
    with subprocess.Popen(
        [*command, "--output", tmp_path / "collected"], stdout=subprocess.PIPE
    ) as collector:
        yield int(collector.stdout.readline().split()[-1])
        collector.terminate()


def record_history(cluster, output_directory, *options):
    cluster.run("check", "record", "/check", "--clients=3", "--output", output_directory, *options)


@pytest.mark.sanitizer
def test_two_hosts_share_a_checkpoint_through_the_collector(cluster, tmp_path, collector_port):
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for malformed_request in (b"", b"ldfsck01", bytes(4000)):
            sender.sendto(malformed_request, ("127.0.0.1", collector_port))
    for workload_options in (CHECKPOINT_OPTIONS, ["--workload=final-read"]):
        for first_rank in (0, 3):
            options = [
                f"--collector=127.0.0.1:{collector_port}",
                f"--first-rank={first_rank}",
                "--ranks=6",
            ]
            record_history(cluster, tmp_path / f"host-{first_rank}", *options, *workload_options)

    report = cluster.run_json("check", "verify", tmp_path / "collected")
    assert report["writes"] == 2 * RECORD_COUNT
    assert report["read_bytes"] == RECORD_COUNT * RECORD_SIZE
    assert (report["unread_bytes"], report["errors"], report["violations"]) == (0, {}, [])
    assert cluster.run_json("check", "verify", tmp_path / "host-0", tmp_path / "host-3") == report


def test_mixed_workload_passes_on_a_healthy_cluster(cluster, tmp_path):
    record_history(cluster, tmp_path / "logs", "--duration=3s")
    record_history(cluster, tmp_path / "logs", "--workload=final-read")
    output = cluster.run("check", "verify", tmp_path / "logs", "--max-delay=10s").stdout
    assert output.endswith("No violation.\n")
    assert "were not read" not in output


def test_paused_clients_replace_no_younger_write(cluster, tmp_path):
    client_count = 12
    logs = tmp_path / "logs"
    options = [f"--clients={client_count}", "--workload=zipf", "--duration=10m", "--output", logs]
    command = [LDFS_PROGRAM, "check", "record", "/check", *options]
    with subprocess.Popen(command, env=cluster.environment) as recorder:
        paused_pids = []
        try:
            wait_until(
                lambda: sum(log.stat().st_size > 5000 for log in logs.glob("*")) >= client_count,
                "all clients make calls",
            )
            paused_pids = get_child_pids(recorder.pid)[1:]
            for signal_number, delay in [(signal.SIGSTOP, 2.5), (signal.SIGCONT, 0.5)] * 2:
                send_signal(paused_pids, signal_number)
                time.sleep(delay)
        finally:
            send_signal(paused_pids, signal.SIGCONT)
            recorder.terminate()
    assert len(paused_pids) == client_count - 1
    output = cluster.run("check", "verify", logs, "--max-delay=1500ms", expected_status=None).stdout
    assert output.endswith("No violation.\n"), output


def count_primaries(cluster, name):
    servers = cluster.get_status()["servers"]
    return sum(server["primary_count"] for server in servers if server["name"] == name)


@contextlib.contextmanager
def record_overlapping_writes(cluster, logs):
    options = ["--clients=12", "--workload=zipf", "--duration=10m", "--output", logs]
    command = [LDFS_PROGRAM, "check", "record", "/check", *options]
    with subprocess.Popen(command, env=cluster.environment) as recorder:
        try:
            wait_until(lambda: len(list(logs.glob("*"))) >= 12, "the clients have started")
            yield
        finally:
            recorder.terminate()


# With --no-failures, the check reports each ESTALE that no concurrent write of its bytes explains.
def verify_overtaken_writes(cluster, logs):
    """Require that only overtaken writes failed, and return their ratio to the successful ones."""
    record_history(cluster, logs, "--workload=final-read")
    report = cluster.run_json("check", "verify", logs, "--no-failures")
    assert report["writes"] > 0
    assert report["errors"].keys() <= {"no result", "ESTALE"}
    assert report["errors"].get("ESTALE", 0) == report["overtaken_writes"]
    return report["overtaken_writes"] / report["writes"]


# Any write that takes over 10 ms can be overtaken, so a loaded machine fails some without a change.
# A second cluster measures that ratio at the same time.
def test_planned_changes_fail_only_overtaken_writes(start_cluster, tmp_path):
    cluster, unchanged_cluster = start_cluster(), start_cluster()
    logs, baseline_logs = tmp_path / "logs", tmp_path / "baseline-logs"
    with (
        record_overlapping_writes(unchanged_cluster, baseline_logs),
        record_overlapping_writes(cluster, logs),
    ):
        cluster.run("server", "drain", "server-0")
        cluster.up(servers=5)
        wait_until(lambda: count_primaries(cluster, "server-4") > 0, "server-4 is a primary")
        cluster.terminate("server-1")
    baseline_ratio = verify_overtaken_writes(unchanged_cluster, baseline_logs)
    assert baseline_ratio < 0.25
    assert verify_overtaken_writes(cluster, logs) < baseline_ratio + 0.05


@pytest.mark.parametrize("list_length", [0, 20])
def test_verify_reports_a_record_that_reverted_to_its_old_bytes(cluster, tmp_path, list_length):
    options = [*CHECKPOINT_OPTIONS, f"--list-length={list_length}"]
    record_history(cluster, tmp_path / "logs", *options)
    file = cluster.connect().open("/check/checkpoint")
    old_record = file.pread(RECORD_SIZE, RECORD_SIZE)
    record_history(cluster, tmp_path / "logs", *options, "--first-round=2")
    file.pwrite(old_record, RECORD_SIZE)
    report = cluster.run_json("check", "verify", tmp_path / "logs")
    assert report["unread_bytes"] == RECORD_COUNT * RECORD_SIZE

    record_history(cluster, tmp_path / "logs", "--workload=final-read")
    output = cluster.run("check", "verify", tmp_path / "logs", expected_status=1).stdout
    assert "stale read (P3)" in output
    assert f"write [{RECORD_SIZE}, {2 * RECORD_SIZE})" in output


@pytest.mark.parametrize("workload", ["checkpoint", "publish"])
def test_verify_reports_a_vanished_file(cluster, tmp_path, workload):
    logs = tmp_path / "logs"
    options = CHECKPOINT_OPTIONS if workload == "checkpoint" else ["--workload=publish"]
    command = [LDFS_PROGRAM, "check", "record", "/check", "--clients=1", "--output", logs, *options]

    def find_paths():
        names = cluster.run("ls", "/check", expected_status=None).stdout.split()
        return [f"/check/{name}" for name in names if name.startswith(workload)]

    with subprocess.Popen(command, env=cluster.environment) as recorder:
        try:
            wait_until(find_paths, "the workload has created its file")
        finally:
            recorder.terminate()
    record_history(cluster, logs, "--workload=final-read")
    cluster.run("check", "verify", logs)

    (path,) = find_paths()
    cluster.run("rm", path)
    record_history(cluster, logs, "--workload=final-read")
    output = cluster.run("check", "verify", logs, expected_status=1).stdout
    assert f'unreadable data (P7): "{path}" has vanished' in output


def test_verify_refuses_an_incomplete_set_of_logs(cluster, tmp_path):
    record_history(cluster, tmp_path / "logs", *CHECKPOINT_OPTIONS)
    client_log = max((tmp_path / "logs").iterdir(), key=lambda path: path.stat().st_size)
    shutil.move(client_log, tmp_path)
    result = cluster.run("check", "verify", tmp_path / "logs", expected_status=1)
    assert f"{client_log.name}: found 0 of its" in result.stderr


def test_verify_refuses_a_directory_without_logs(tmp_path):
    assert "no .history files" in run_ldfs("check", "verify", tmp_path, expected_status=1).stderr


@pytest.mark.parametrize(
    "option",
    ["--first-rank=1", "--clients=0", "--workload=other", "--record-size=0", "--timeout=0s"],
)
def test_record_names_an_invalid_option(tmp_path, option):
    result = run_ldfs(
        "check",
        "record",
        "/check",
        "--output",
        tmp_path,
        "--config",
        tmp_path / "none",
        option,
        expected_status=2,
    )
    assert option.partition("=")[0] in result.stderr
