"""`ldfs top` during and after a checkpoint with a throttled client and a throttled server."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.build import LDFS_PROGRAM, SYSTEM_TEST_DIRECTORY
from harness.cluster import set_config_value
from harness.process import send_signal, wait_until


@contextlib.contextmanager
def throttle_process(pid, stop_seconds, run_seconds):
    has_ended = threading.Event()

    def alternate_signals():
        while not has_ended.wait(run_seconds):
            send_signal([pid], signal.SIGSTOP)
            has_ended.wait(stop_seconds)
            send_signal([pid], signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


WRITER_PROGRAM = """
import itertools, sys
from harness.client import Client
file = Client(sys.argv[1]).open("/run/state")
print(flush=True)
sys.stdin.readline()
for index in itertools.count():
    file.pwrite(bytes(47008), (index % 64) * 2**20 + int(sys.argv[2]) * 47008)
"""


def start_writer(cluster, stack, rank):
    config_path = shutil.copy(cluster.config_path, cluster.directory / f"node-{rank}.toml")
    set_config_value(config_path, "node_name", f"node-{rank}")
    command = [sys.executable, "-c", WRITER_PROGRAM, config_path, str(rank)]
    writer = stack.enter_context(
        subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=SYSTEM_TEST_DIRECTORY
        )
    )
    stack.callback(writer.kill)
    writer.stdout.readline()
    return writer


def wait_for_report(cluster, condition):
    def fetch_report():
        report = cluster.run_json("top")
        return report if any(map(condition, report["checkpoints"])) else None

    return wait_until(fetch_report, "the checkpoint is reported")


def test_top_names_throttled_client_and_server(start_cluster):
    cluster = start_cluster(capacity="256MiB")
    cluster.run("mkdir", "/run")
    with contextlib.ExitStack() as stack:
        writers = [start_writer(cluster, stack, rank) for rank in range(3)]
        stack.enter_context(throttle_process(cluster.get_pid("server-2"), 0.06, 0.02))
        stack.enter_context(throttle_process(writers[1].pid, 0.5, 0.03))
        for writer in writers:
            writer.stdin.close()
        report = wait_for_report(cluster, lambda checkpoint: checkpoint["seconds"] >= 4)
        assert "node-0" in cluster.run("top").stdout

    [checkpoint] = report["checkpoints"]
    assert (checkpoint["path"], checkpoint["is_running"]) == ("/run/state", True)
    assert checkpoint["slowest_client"] == f"node-1:{writers[1].pid}"
    assert checkpoint["slowest_server"] == "server-2"
    assert report["client_nodes"][-1]["name"] == "node-1"
    assert [row["name"] for row in report["users"]] == [str(os.getuid())]
    [file] = report["files"]
    server_rate = sum(row["write_bytes_per_second"] for row in report["servers"])
    assert file["write_bytes_per_second"] == pytest.approx(server_rate, rel=0.01)


@pytest.mark.parametrize("uses_mount", [False, True])
def test_top_lists_jobs(cluster, start_mount, uses_mount):
    posix_options = [f"--posix={start_mount(cluster.config_path).path}"] if uses_mount else []
    environment = {name: value for name, value in cluster.environment.items() if "JOB" not in name}
    for index, (job_options, variables, expected_name) in enumerate(
        [
            (["--job", "ocean \x1b"], {"SLURM_JOB_ID": "1"}, "ocean \x1b"),
            ([], {"SLURM_JOB_ID": "17", "PBS_JOBID": "1"}, "17"),
            ([], {"PBS_JOBID": "18.server"}, "18.server"),
            ([], {}, str(os.getuid())),
        ]
    ):
        command = [LDFS_PROGRAM, "run", *job_options, "--", LDFS_PROGRAM, "bench", "checkpoint"]
        command += [f"/state-{index}", "--writers=2", "--size=470080", *posix_options]
        subprocess.run(command, env=environment | variables, check=True)
        assert expected_name in [row["name"] for row in cluster.run_json("top")["jobs"]]
    refusal = cluster.run("run", "--job", "j" * 65, "--", "true", expected_status=2)
    assert "at most 64" in refusal.stderr


def test_top_reports_ended_checkpoint_only_to_administrators(cluster):
    cluster.run("bench", "checkpoint", "/state", "--writers=8", f"--size={200 * 47008}")
    report = wait_for_report(cluster, lambda checkpoint: not checkpoint["is_running"])
    assert [(row["path"], row["bytes"]) for row in report["checkpoints"]] == [
        ("/state", 200 * 47008)
    ]
    config_path = cluster.directory / "user.toml"
    cluster.run("credential", "issue", "--output", config_path, "--uid", 1000, "--gid", 1000)
    assert "admin" in cluster.run("--config", config_path, "top", expected_status=1).stderr


def test_top_shows_the_pid_of_a_writer_on_a_mount(cluster, start_mount):
    set_config_value(cluster.config_path, "node_name", "node-7")
    path = start_mount(cluster.config_path).path / "state"
    with ThreadPoolExecutor() as executor:  # Its thread's id is not the pid.
        executor.submit(path.write_bytes, bytes(2 << 20)).result()
    report = wait_for_report(cluster, lambda checkpoint: checkpoint["bytes"] == 2 << 20)
    assert report["checkpoints"][0]["slowest_client"] == f"node-7:{os.getpid()}"
