"""A write that overlaps no concurrent call must not fail with ESTALE."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

UNSAVED_AGE = pytest.mark.xfail(reason="N27: servers save ages once a second", strict=False)


@pytest.mark.parametrize("record_age", [4, pytest.param(0, marks=UNSAVED_AGE)])
def test_sole_writer_survives_a_restart_of_all_servers(cluster, record_age):
    servers = cluster.get_node_names("server")
    with cluster.connect() as client, client.open("/file") as file:
        file.pwrite(b"first", 0)
        with cluster.connect() as other_client, other_client.open("/file") as other_file:
            other_file.pwrite(b"older", 0)
        time.sleep(record_age)
        cluster.pause(*servers)
        with ThreadPoolExecutor() as executor:
            write = executor.submit(file.pwrite, b"newer", 0)
            time.sleep(0.2)  # The first attempt reaches the socket of its paused primary.
            cluster.kill(*servers)
            cluster.start(*servers)
            write.result()
        assert file.pread(5, 0) == b"newer"
