"""The overshoot of a byte limit, and a checkpoint beside a user who has reached one."""

import errno
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.client import Client, File
from harness.cluster import Cluster
from suites.measurement import GIB, MIB, Figures, remove_files, start_cluster, write_and_verify

CHECKPOINT_SIZE = 6 * GIB
BYTE_LIMIT = GIB
FULL_UID = 1001
WRITE_SIZE = 4 * MIB


def measure_checkpoint_rate(cluster: Cluster) -> float:
    cluster.run("mkdir", "/run/step")
    result = write_and_verify(cluster, "/run/step/state", size=CHECKPOINT_SIZE)
    return float(result["mib_per_second"])


def write_until_refused(file: File) -> int:
    """Return the number of bytes written before the first EDQUOT."""
    data, offset = bytes(WRITE_SIZE), 0
    try:
        while True:
            offset += file.pwrite(data, offset)
    except OSError as error:
        if error.errno != errno.EDQUOT:
            raise
    return offset


def retry_writes(file: File, is_stopped: threading.Event) -> None:
    while not is_stopped.wait(0.1):
        assert write_until_refused(file) == 0


def measure_quotas(directory: Path) -> Figures:
    with start_cluster(directory) as cluster:
        cluster.run("mkdir", "/run")
        yield "checkpoint_mib_per_s", measure_checkpoint_rate(cluster)
        remove_files(cluster, "/run/step")

        config_path = cluster.directory / "user.toml"
        cluster.run("credential", "issue", f"--uid={FULL_UID}", "--gid=1", "-o", config_path)
        cluster.run("quota", "set", f"--user={FULL_UID}", f"--bytes={BYTE_LIMIT}")
        cluster.run("quota", "set", "--directory=/run", f"--bytes={2 * CHECKPOINT_SIZE}")
        with Client(config_path) as client, client.open("/large") as file:
            start_time = time.monotonic()
            byte_count = write_until_refused(file)
            rate = byte_count / (time.monotonic() - start_time)
            yield "overshoot_s", (byte_count - BYTE_LIMIT) / rate
            is_stopped = threading.Event()
            with ThreadPoolExecutor() as executor:
                retries = executor.submit(retry_writes, file, is_stopped)
                try:
                    yield "checkpoint_beside_full_user_mib_per_s", measure_checkpoint_rate(cluster)
                finally:
                    is_stopped.set()
                retries.result()
        size = cluster.run_json("stat", "/run/step/state")["size"]
        assert cluster.run_json("du", "/run")["used_bytes"] == size
