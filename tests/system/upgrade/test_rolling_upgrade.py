"""A cluster changes to the next release, and partly back, while jobs keep running."""

import fcntl
import os
import re
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.build import LDFS_PROGRAM
from harness.next_release import VERSION_SUFFIX, build_next_release
from harness.process import DEFAULT_TIMEOUT, run_ldfs, wait_until


def run_program(program, cluster, *arguments):
    return subprocess.run(
        [program, *arguments],
        env=cluster.environment,
        capture_output=True,
        text=True,
        check=False,
        timeout=DEFAULT_TIMEOUT,
    )


def get_versions(cluster):
    status = cluster.get_status()
    return {node["name"]: node["version"] for node in status["managers"] + status["servers"]}


class CheckpointJob:
    """Writes and restores checkpoints until `stop_event` is set. No call may fail."""

    def __init__(self, program, cluster, path, *options):
        self.checkpoint_count = 0
        self._program = program
        self._cluster = cluster
        self._path = path
        self._options = options

    def run(self, stop_event):
        while not stop_event.is_set():
            options = [*self._options, "--size=8MiB", f"--seed={self.checkpoint_count}"]
            for command, ranks in (("checkpoint", "--writers=4"), ("restore", "--readers=3")):
                result = run_program(
                    self._program, self._cluster, "bench", command, self._path, ranks, *options
                )
                assert result.returncode == 0, result.stdout + result.stderr
            self.checkpoint_count += 1


def test_rolling_upgrade_fails_no_call(start_cluster, start_mount, tmp_path):
    next_program = build_next_release(tmp_path / "next")
    version = run_ldfs("--version").stdout.split()[1]
    versions = {LDFS_PROGRAM: version, next_program: version + VERSION_SUFFIX}
    cluster = start_cluster(servers=3, managers=3, capacity="1GiB")
    level = cluster.get_status()["feature_level"]
    assert cluster.run_json("cluster", "upgrade")["feature_level"] == level
    mount = start_mount(cluster.config_path).path
    descriptor = os.open(mount / "locked", os.O_RDWR | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    jobs = [
        CheckpointJob(LDFS_PROGRAM, cluster, "/mounted", f"--posix={mount}"),
        CheckpointJob(next_program, cluster, "/native"),
    ]
    stop_event = threading.Event()

    def wait_for_checkpoints():
        for job, future in zip(jobs, futures, strict=True):
            count = job.checkpoint_count
            wait_until(lambda: job.checkpoint_count > count or future.done(), "a checkpoint")  # noqa: B023
            assert not future.done(), future.exception()

    def install_release(name, program):
        cluster.terminate(name)
        subprocess.run([program, "cluster", "start", cluster.directory, name], check=True)
        wait_until(lambda: get_versions(cluster).get(name) == versions[program], "it answers")
        cluster.wait_until_health()
        wait_for_checkpoints()

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(job.run, stop_event) for job in jobs]
        try:
            for name in cluster.get_node_names():
                install_release(name, next_program)
            for name in ("server-1", "manager-0"):
                install_release(name, LDFS_PROGRAM)
            error = cluster.run("cluster", "upgrade", expected_status=1).stderr
            assert re.findall(r"(\S+) runs ldfs", error) == ["manager-0", "server-1"]
            result = run_program(next_program, cluster, "cluster", "send-new-message")
            assert "does not serve message type" in result.stderr

            for name in ("server-1", "manager-0"):
                install_release(name, next_program)
            result = run_program(next_program, cluster, "cluster", "send-new-message")
            assert f"needs feature level {level + 1}" in result.stderr
            assert cluster.get_status()["feature_level"] == level

            assert cluster.run_json("cluster", "upgrade")["feature_level"] == level + 1
            assert cluster.get_status()["feature_level"] == level + 1
            assert run_program(next_program, cluster, "cluster", "send-new-message").returncode == 0
            wait_for_checkpoints()
        finally:
            stop_event.set()
    for future in futures:
        future.result()

    # The mount has kept its descriptor and its lock.
    assert os.write(descriptor, b"data") == len(b"data")
    with pytest.raises(BlockingIOError):
        cluster.connect().open("/locked").flock(fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(descriptor)

    for name in ("server-2", "manager-2"):
        cluster.terminate(name)
        role = name.partition("-")[0]
        config_path = cluster.directory / name / f"{role}.toml"
        error = cluster.run(role, "run", "--config", config_path, expected_status=1).stderr
        assert f"has feature level {level + 1}, but ldfs {version} supports only" in error
        subprocess.run([next_program, "cluster", "start", cluster.directory, name], check=True)
        cluster.wait_until_health()
