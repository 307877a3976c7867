"""The managers bound the size of their data, and recover from etcd's NOSPACE alarm."""

import base64
import errno
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import set_config_value
from harness.etcd import MANAGERS, call_etcd, check_files, create_file, kill_managers
from harness.metrics import scrape_metrics
from harness.process import wait_until

LIMIT_BYTES = 2**20
FILE_COUNT = 1800  # With long names they exceed LIMIT_BYTES.


def make_long_path(index):
    return f"/{index:0250}"


def count_log_lines(cluster, text):
    return sum(cluster.read_log(name).count(text) for name in MANAGERS)


@pytest.mark.parametrize("manager_count", [1, 3])
def test_a_nospace_alarm_is_cleared(start_cluster, manager_count):
    cluster = start_cluster(servers=2, managers=manager_count, capacity="64MiB")
    create_file(cluster, "/old")
    directory = cluster.directory / MANAGERS[0]
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "7"}
    assert call_etcd(directory, "maintenance/alarm", **alarm)["alarms"]
    cluster.connect().unlink("/old")
    create_file(cluster, "/new")
    check_files(cluster, "/new")
    cluster.wait_until_health()


def test_full_metadata_refuses_only_new_files(start_cluster):
    def call_concurrently(function):
        with ThreadPoolExecutor(64) as executor:
            list(executor.map(function, map(make_long_path, range(FILE_COUNT))))

    cluster = start_cluster(servers=2, capacity="64MiB")
    client = cluster.connect()
    call_concurrently(lambda path: client.open(path).close())
    directory = cluster.directory / MANAGERS[0]
    set_config_value(directory / "manager.toml", "metadata_limit", str(LIMIT_BYTES))
    cluster.kill(MANAGERS[0])
    cluster.start(MANAGERS[0])
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        client.open("/new")
    status = cluster.get_status()
    assert status["health"] != "ok"
    assert "no file can be created" in str(status["problems"])
    assert status["metadata_bytes"] >= status["metadata_limit_bytes"] == LIMIT_BYTES

    call_concurrently(lambda path: client.open(path, os.O_RDWR).close())
    metrics = scrape_metrics(directory)
    assert metrics["ldfs_manager_metadata_bytes"] >= LIMIT_BYTES
    assert metrics["ldfs_manager_database_bytes"] > 0

    call_concurrently(client.unlink)
    cluster.wait_until_health()
    create_file(cluster, "/new")


def test_members_with_peers_reuse_space_without_defragmentation(start_cluster):
    """etcd 3.4.23 corrupts a database that is replaced by a snapshot during a defragmentation."""

    def read_sizes():
        status = call_etcd(directory, "maintenance/status")
        return int(status["dbSize"]), int(status["dbSizeInUse"])

    def put_next_value():
        if read_sizes()[1] < 12 * LIMIT_BYTES:
            assert "header" in call_etcd(directory, "kv/put", key="dGVzdA==", value=values.pop())
        return not values

    values = [base64.b64encode(bytes(LIMIT_BYTES // 4)).decode()] * 120
    cluster = start_cluster(servers=2, managers=3, capacity="64MiB")
    directory = cluster.directory / MANAGERS[0]
    for name in MANAGERS:
        path = cluster.directory / name / "manager.toml"
        set_config_value(path, "metadata_limit", str(LIMIT_BYTES))
    kill_managers(cluster, *MANAGERS)
    cluster.up()
    create_file(cluster, "/file")
    wait_until(put_next_value, "compactions have made room for 30 times LIMIT_BYTES")
    assert read_sizes()[0] < 20 * LIMIT_BYTES
    assert count_log_lines(cluster, "compacting the etcd database") > 0
    assert count_log_lines(cluster, "defragmented") == 0

    kill_managers(cluster, *MANAGERS)
    cluster.up()
    assert count_log_lines(cluster, "defragmented") == 1
    assert read_sizes()[0] < LIMIT_BYTES
    check_files(cluster, "/file")
