"""Files that have no stripe in the groups that an administrator has given up."""

import pytest

from harness.process import wait_until


@pytest.mark.xfail(reason="N65: a size query needs every group", strict=True, raises=AssertionError)
def test_intact_files_stay_readable(start_cluster):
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
    assert "data" in [cluster.run("get", path, "-", expected_status=None).stdout for path in paths]
