"""Files that have no stripe in the groups that an administrator has given up."""

import pytest

from harness.process import wait_until


@pytest.fixture
def get_results(start_cluster):
    """The results of `ldfs get PATH -` for files with one stripe that are older than the loss."""
    cluster = start_cluster(servers=6, capacity="64MiB")
    paths = [f"/file-{index}" for index in range(8)]
    for path in paths:
        cluster.run("put", "-", path, input="data")
    cluster.kill("server-0", "server-1")
    for server in ("server-0", "server-1"):
        cluster.wipe_disk(server)
        cluster.start(server)

    def is_loss_known():
        groups = cluster.get_status()["groups"]
        return groups["lost"] > 0 and groups["unavailable"] == 0

    wait_until(is_loss_known, "some groups are lost")
    cluster.run("server", "accept-data-loss")
    cluster.wait_until_health()
    return [cluster.run("get", path, "-", expected_status=None) for path in paths]


def test_intact_files_stay_readable(get_results):
    assert "data" in [result.stdout for result in get_results]
    for result in get_results:
        assert result.stdout in ("", "data")
        assert result.returncode == 1
        assert f"wrote the first {len(result.stdout)} bytes" in result.stderr


@pytest.mark.xfail(reason="N65: a size query needs every group", strict=True, raises=AssertionError)
def test_intact_files_keep_their_size(get_results):
    assert 0 in [result.returncode for result in get_results]
