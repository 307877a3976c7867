"""P4: a write that cannot be made durable fails, and changes nothing outside its range."""

import random

import pytest

STRIPE_SIZE = 1024 * 1024


def test_write_across_an_unavailable_stripe_fails(start_cluster):
    # With one copy on each of two servers, any four consecutive stripes use both.
    cluster = start_cluster(servers=2, replicas=1)
    client = cluster.connect()
    file = client.open("/file")
    original = random.Random(1).randbytes(4 * STRIPE_SIZE)
    file.pwrite(original, 0)

    cluster.kill("server-0")
    client.set_timeout(1000)
    begin, end = STRIPE_SIZE - 47, 3 * STRIPE_SIZE + 47
    with pytest.raises(TimeoutError):
        file.pwrite(bytes(end - begin), begin)

    cluster.up()
    contents = cluster.connect().open("/file").pread(5 * STRIPE_SIZE, 0)
    assert contents[:begin] == original[:begin]
    assert contents[end:] == original[end:]
