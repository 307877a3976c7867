"""The managers encode an idle file that a mount has open."""

import os
import random

from harness.cluster import set_config_value
from harness.process import wait_until


def test_open_file_is_encoded_after_each_change(start_cluster, start_mount):
    cluster = start_cluster(servers=6, capacity="256MiB")
    cluster.terminate("manager-0")
    for key, value in {"encode_idle_time": "1s", "encode_min_size": "1MiB"}.items():
        set_config_value(cluster.directory / "manager-0/manager.toml", key, value)
    cluster.start("manager-0")
    path = start_mount(cluster.config_path).path / "file"
    contents = bytearray(random.Random(1).randbytes(8 * 2**20 + 123))

    def wait_until_encoded():
        wait_until(
            lambda: cluster.run_json("stat", "/file")["redundancy"] == "4+2", "the file is encoded"
        )

    with path.open("wb", buffering=0) as file:
        assert os.pwrite(file.fileno(), contents, 0) == len(contents)
        wait_until_encoded()
        contents[100:111] = b"overwritten"
        os.pwrite(file.fileno(), contents[100:111], 100)
        del contents[-1000:]
        file.truncate(len(contents))
    assert path.read_bytes() == contents

    wait_until_encoded()
    cluster.kill_without_failover("server-0", "server-1")
    assert path.stat().st_size == len(contents)
    assert path.read_bytes() == contents
