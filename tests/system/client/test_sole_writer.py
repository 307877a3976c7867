"""A write that overlaps no concurrent call must not fail with ESTALE."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.list_io import run_list

STRIPE_SIZE = 1 << 20


@pytest.mark.parametrize("record_age", [4, 0])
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


def test_delayed_list_that_repeats_its_ranges_succeeds(start_cluster):
    cluster = start_cluster(servers=1, replicas=1)
    # The second piece of the first write waits for the reply to its first piece.
    ranges = [(STRIPE_SIZE - 8, 16), (STRIPE_SIZE, 8)]
    lengths = [length for _, length in ranges]
    with cluster.connect() as client, client.open("/file") as file, ThreadPoolExecutor() as pool:
        file.pwrite(b"first", 0)
        cluster.pause("server-0")
        data = bytearray(b"x" * sum(lengths))
        results = pool.submit(run_list, client, file, ranges, data, is_write=True)
        time.sleep(1.5)
        cluster.resume("server-0")
        assert results.result(timeout=120) == lengths
