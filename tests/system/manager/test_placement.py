"""Failover, repair, rebalancing and the commands that show and steer them."""

import contextlib
import errno
import os
import random
import time
from functools import partial

import pytest

from faults.trial import run_isolated
from harness.cluster import set_config_value
from harness.load import run_workloads
from harness.process import wait_until

RECORD_SIZE = 47008
MAX_JOURNAL_BYTES = 64 << 10  # Of all copies of the namespace journal.
DATA = random.Random(1).randbytes(64 << 20)  # One stripe in each group of 4 servers.
# In seconds. During this time after its start, a manager accepts no confirmation by the servers, so
# the failure of a peer can make it unavailable. See HistoryGuard::check_not_superseded.
MANAGER_START_PERIOD = 3.1


def write_file(cluster, path="/file"):
    with cluster.connect() as client:
        client.open(path).pwrite(DATA, 0)


def verify_file(cluster, path="/file"):
    with cluster.connect() as client:
        is_equal = client.open(path, os.O_RDONLY).pread(len(DATA), 0) == DATA
    assert is_equal


def get_servers(cluster):
    return {server["name"]: server for server in cluster.get_status()["servers"]}


@contextlib.contextmanager
def run_writers(cluster, writer_count=4):
    """Write disjoint records during the block, then verify them. A failed write raises."""
    indexes_by_writer = [[] for _ in range(writer_count)]
    file = cluster.connect().open("/load")

    def get_record(index):
        return DATA[index : index + RECORD_SIZE], index * 23 * RECORD_SIZE

    def write_records(index, stop_event):
        written = indexes_by_writer[index]
        while not stop_event.wait(0.01) or len(written) < 32:
            file.pwrite(*get_record(index))
            written.append(index)
            index += writer_count
        return written

    with run_workloads(*(partial(write_records, index) for index in range(writer_count))):
        yield
    for written in indexes_by_writer:
        for data, offset in map(get_record, written):
            assert file.pread(RECORD_SIZE, offset) == data
    file.close()


@pytest.mark.parametrize("fault", ["kill", "pause", "terminate"])
def test_writes_continue_while_a_server_fails_and_returns(cluster, fault):
    with run_writers(cluster):
        getattr(cluster, fault)("server-1")
        wait_until(lambda: get_servers(cluster)["server-1"]["member_count"] == 0, "it has no group")
        write_file(cluster)
        (cluster.resume if fault == "pause" else cluster.start)("server-1")
        cluster.wait_until_balanced(group_count=64)
    assert {server["primary_count"] for server in get_servers(cluster).values()} == {16}
    verify_file(cluster)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_server_catches_up_before_its_partner_fails(cluster, disk):
    cluster.kill("server-0")
    snapshot = cluster.snapshot_disk("server-0")
    cluster.start("server-0")
    cluster.wait_until_balanced(group_count=64)
    write_file(cluster)

    cluster.kill("server-0")
    assert cluster.get_health() == "degraded"
    if disk == "old":
        cluster.restore_disk("server-0", snapshot)
    else:
        cluster.wipe_disk("server-0")
    cluster.start("server-0")
    cluster.wait_until_health("ok")
    cluster.kill("server-1")
    verify_file(cluster)


def test_cluster_without_a_spare_is_read_only(start_cluster):
    cluster = start_cluster(servers=2)
    write_file(cluster)
    cluster.kill("server-0")
    verify_file(cluster)
    with pytest.raises(TimeoutError):
        cluster.connect(timeout_ms=1000).open("/file").pwrite(b"x", len(DATA))
    assert "2 failure domains" in cluster.run("status").stdout
    cluster.start("server-0")
    write_file(cluster, "/new")


def test_scrub_repairs_corrupt_data(cluster):
    write_file(cluster)
    pattern_offsets = range(1000, len(DATA), 1 << 20)
    for path in filter(os.path.isfile, cluster.get_data_directory("server-0").rglob("*")):
        content = path.read_bytes()
        with path.open("r+b") as file:
            for position in (content.find(DATA[start : start + 32]) for start in pattern_offsets):
                if position >= 0:
                    os.pwrite(file.fileno(), bytes(32), position)
            os.fsync(file.fileno())

    result = cluster.run_json("scrub")
    assert result["repaired_bytes"] > 0
    assert result["unrecoverable_bytes"] == 0
    result = cluster.run_json("scrub")
    assert 0 <= result["checked_bytes"] - 2 * len(DATA) < MAX_JOURNAL_BYTES
    assert result["repaired_bytes"] == 0


def test_growth_under_load_spreads_the_data_evenly(cluster):
    write_file(cluster)
    with run_writers(cluster):
        cluster.up(servers=8)
        cluster.wait_until_balanced(group_count=128)
    cluster.run("rm", "/load")

    def list_sizes():
        return [server["live_bytes"] for server in get_servers(cluster).values()]

    wait_until(
        lambda: 0 <= sum(list_sizes()) - 2 * len(DATA) < MAX_JOURNAL_BYTES,
        "the servers have deleted /load",
    )
    assert list_sizes() == pytest.approx([2 * len(DATA) / 8] * 8, rel=0.05)
    verify_file(cluster)


def test_drain_remove_and_resume_under_load(cluster):
    write_file(cluster)
    with run_writers(cluster):
        cluster.run("server", "drain", "server-2")
        cluster.run("server", "remove", "server-2", "server-3")
        refusal = cluster.run("server", "drain", "server-1", expected_status=1)
        assert "1 failure domains remain" in refusal.stderr
        cluster.kill("server-2", "server-3")
        status = cluster.get_status()
        assert (status["health"], status["problems"]) == ("ok", [])
        verify_file(cluster)

        cluster.start("server-2", "server-3")
        cluster.run("server", "resume", "server-2", "server-3")
        wait_until(
            lambda: {server["member_count"] for server in get_servers(cluster).values()} == {32},
            "all servers have their share again",
        )
    verify_file(cluster)


def test_lost_data_reads_as_eio_and_new_files_work(start_cluster):
    cluster = start_cluster(replicas=1)
    write_file(cluster)
    cluster.kill("server-3")
    assert "ldfs server remove server-3" in cluster.run("status").stdout
    cluster.run("scrub", expected_status=1)
    refusal = cluster.run("server", "remove", "server-3", expected_status=1)
    assert "only copy of 16 groups" in refusal.stderr

    cluster.run("server", "remove", "server-3", "--accept-data-loss")
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        verify_file(cluster)
    write_file(cluster, "/new")
    verify_file(cluster, "/new")


def test_server_that_was_down_frees_a_deleted_file(cluster):
    write_file(cluster)
    client = cluster.connect()
    file = client.open("/file")
    cluster.kill("server-0")
    client.unlink("/file")
    assert file.pread(RECORD_SIZE, 0) == DATA[:RECORD_SIZE]
    file.close()
    cluster.kill("manager-0")
    cluster.up()
    cluster.wait_until_balanced(group_count=64)
    wait_until(lambda: cluster.run_json("df")["used_bytes"] < len(DATA) // 8, "the space is free")


def test_sole_manager_on_an_old_disk_serves_nothing(cluster):
    cluster.down()
    old_snapshot = cluster.snapshot_disk("manager-0")
    cluster.up()
    write_file(cluster)
    cluster.down()
    current_snapshot = cluster.snapshot_disk("manager-0")
    cluster.restore_disk("manager-0", old_snapshot)
    cluster.start(*cluster.get_node_names())
    wait_until(lambda: "older than the servers'" in str(cluster.get_status()), "it is detected")
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        verify_file(cluster)

    cluster.down()
    cluster.restore_disk("manager-0", current_snapshot)
    cluster.up()
    verify_file(cluster)


@pytest.mark.sanitizer
def test_status_names_what_is_wrong(cluster):
    status = cluster.get_status()
    assert (status["health"], status["problems"]) == ("ok", [])
    assert [manager["state"] for manager in status["managers"]] == ["leader"]
    space = cluster.run_json("df")
    assert space["writable_bytes"] == space["available_bytes"] // 2
    assert cluster.run_json("scrub")["skipped_copies"] == 0
    assert "no server is named" in cluster.run("server", "drain", "x", expected_status=1).stderr

    cluster.kill("server-2")
    assert get_servers(cluster)["server-2"]["state"] == "down"
    assert "ldfs server remove server-2" in cluster.run("status").stdout
    cluster.kill("manager-0")
    assert cluster.get_health() == "unavailable"
    assert "systemctl start ldfs-manager@" in cluster.run("status", expected_status=1).stdout


def test_status_names_a_silent_server_before_a_long_failure_timeout(start_cluster):
    cluster = start_cluster(servers=3, capacity="64MiB")
    cluster.terminate("manager-0")
    set_config_value(cluster.directory / "manager-0/manager.toml", "failure_timeout", "10s")
    cluster.start("manager-0")
    cluster.wait_until_health()
    cluster.pause("server-1")
    status = cluster.get_status()
    cluster.resume("server-1")
    assert [manager["state"] for manager in status["managers"]] == ["leader"], status["problems"]
    assert status["health"] == "degraded"
    assert any("server server-1 " in problem["description"] for problem in status["problems"])


def test_status_is_unavailable_if_all_servers_are_silent(start_cluster):
    cluster = start_cluster(servers=2, capacity="64MiB")
    cluster.terminate("manager-0")
    set_config_value(cluster.directory / "manager-0/manager.toml", "failure_timeout", "30s")
    cluster.start("manager-0")
    cluster.wait_until_health()
    cluster.pause("server-0", "server-1")
    status = cluster.get_status()
    cluster.resume("server-0", "server-1")
    assert status["health"] == "unavailable"
    assert status["groups"]["unavailable"] > 0


def test_status_does_not_call_a_cut_off_manager_down(tmp_path):
    status = run_isolated("faults.cut_off_manager", tmp_path / "cluster")
    states = [manager["state"] for manager in status["managers"]]
    assert "down" not in states
    assert status["health"] != "ok"
    address = status["managers"][states.index("unready")]["address"]
    assert any(f"{address} runs, but" in problem["description"] for problem in status["problems"])


def test_status_asks_the_managers_that_the_client_does_not_list(start_cluster):
    """N922."""
    cluster = start_cluster(servers=2, managers=3, capacity="64MiB")
    time.sleep(MANAGER_START_PERIOD)
    first, second, third = (f'"{each["address"]}"' for each in cluster.get_status()["managers"])
    path = cluster.directory / "partial.toml"
    config = cluster.config_path.read_text()
    for address in (first, second, third):  # Two of these lists omit the leader.
        path.write_text(config.replace(f"{first}, {second}, {third}", address))
        status = cluster.run_json("--config", path, "status", expected_status=None)
        assert len(status["managers"]) == 3
    path.write_text(config.replace(f"{first}, {second}, {third}", f"{first}, {second}"))
    assert third not in path.read_text()
    cluster.kill("manager-2")

    def get_status_of_leader():
        status = cluster.run_json("--config", path, "status", expected_status=None)
        return any(manager["state"] == "leader" for manager in status["managers"]) and status

    status = wait_until(get_status_of_leader, "a listed manager leads")
    assert status["health"] != "ok"
    assert [status["managers"][-1][key] for key in ("name", "state")] == ["manager-2", "down"]


def test_status_is_degraded_while_a_manager_is_down(start_cluster):
    cluster = start_cluster(servers=2, managers=3, capacity="64MiB")
    time.sleep(MANAGER_START_PERIOD)  # No command shows its end.
    cluster.kill("manager-0")

    def has_leader():
        return any(manager["state"] == "leader" for manager in cluster.get_status()["managers"])

    wait_until(has_leader, "another manager leads")
    cluster.run("ls", "/")  # It returns once the leader has taken over the namespace.
    status = cluster.get_status()
    assert status["health"] == "degraded"
    assert [status["managers"][0][key] for key in ("name", "state")] == ["manager-0", "down"]
    (problem,) = status["problems"]
    assert problem["description"].startswith("manager-0 at ")
    assert "ldfs cluster start DIR manager-0" in problem["remedy"]

    first, second, _ = (f'"{manager["address"]}"' for manager in status["managers"])
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace(f"{first}, {second}", f"{second}, {first}"))
    names = [manager["name"] for manager in cluster.get_status()["managers"]]
    assert names == ["manager-1", "", "manager-2"]

    cluster.start("manager-0")
    cluster.wait_until_health("ok")


def test_failure_domains_ignore_case_and_surrounding_spaces(start_cluster):
    cluster = start_cluster(servers=2, capacity="64MiB")
    for name, domain in (("server-0", "Rack1 "), ("server-1", "rack1")):
        cluster.kill(name)
        set_config_value(cluster.directory / name / "server.toml", "failure_domain", domain)
        cluster.start(name)

    def list_domains_and_states():
        return [(node["failure_domain"], node["state"]) for node in get_servers(cluster).values()]

    wait_until(lambda: list_domains_and_states() == [("rack1", "up")] * 2, "both are in rack1")
    assert "2 failure domains, and 1 have one" in cluster.run("status").stdout
