"""Encoded files on real processes: space, lost servers, scrub, drain and recovery."""

import os
import random

import pytest

from harness.cluster import set_config_value
from harness.process import wait_until

MIB = 2**20
CONTENTS = random.Random(1).randbytes(40 * MIB + 12345)


def put_file(cluster, contents=CONTENTS, path="/file"):
    (cluster.directory / "source").write_bytes(contents)
    cluster.run("put", cluster.directory / "source", path)


def is_stored(cluster, expected=CONTENTS):
    cluster.run("get", "/file", cluster.directory / "copy")
    return (cluster.directory / "copy").read_bytes() == expected


def count_live_bytes(cluster):
    return sum(server["live_bytes"] for server in cluster.get_status()["servers"])


def count_positions(cluster):
    servers = cluster.get_status()["servers"]
    return {server["name"]: server["cell_position_count"] for server in servers}


def get_problems(cluster):
    return " ".join(problem["description"] for problem in cluster.get_status()["problems"])


@pytest.fixture
def start_encoded_cluster(start_cluster):
    """Return a function that starts a cluster whose /file is encoded and has no copies."""

    def start(servers, capacity="256MiB"):
        cluster = start_cluster(servers=servers, capacity=capacity)
        put_file(cluster)
        cluster.run("encode", "/file")
        wait_until(lambda: count_live_bytes(cluster) < 1.6 * len(CONTENTS), "the copies are freed")
        cluster.wait_until_health()
        return cluster

    return start


def test_small_cluster_refuses_and_keeps_the_copies(cluster):
    put_file(cluster, CONTENTS[:MIB])
    assert "too small for parity" in cluster.run("encode", "/file", expected_status=1).stderr
    assert cluster.run_json("stat", "/file")["redundancy"] == "2 copies"
    assert is_stored(cluster, CONTENTS[:MIB])


def test_file_takes_a_quarter_more_until_it_is_removed(start_encoded_cluster):
    cluster = start_encoded_cluster(servers=12)
    assert cluster.run_json("stat", "/file")["redundancy"] == "8+2"
    wait_until(lambda: count_live_bytes(cluster) < 1.3 * len(CONTENTS), "all copies are freed")
    assert cluster.run_json("du", "/")["used_bytes"] == len(CONTENTS)
    assert is_stored(cluster)
    cluster.run("rm", "/file")
    wait_until(lambda: count_live_bytes(cluster) < MIB, "the cells are deleted")
    assert set(count_positions(cluster).values()) == {0}


@pytest.mark.parametrize("is_wiped", [False, True])
def test_restore_without_two_servers_and_after_a_restart(start_encoded_cluster, is_wiped):
    cluster = start_encoded_cluster(servers=12)
    lost_servers = ["server-0", "server-1"]
    cluster.kill_without_failover(*lost_servers)
    assert is_stored(cluster)
    with cluster.connect().open("/file", os.O_RDONLY) as file:
        assert file.pread(len(CONTENTS) + 1, 0) == CONTENTS
    assert "code sets" in get_problems(cluster)

    other_nodes = [name for name in cluster.get_node_names() if name not in lost_servers]
    cluster.kill(*other_nodes)
    for name in lost_servers if is_wiped else []:
        cluster.wipe_disk(name)
        cluster.start(name)
    cluster.start(*other_nodes)
    assert is_stored(cluster)


@pytest.mark.sanitizer
def test_cells_of_old_and_empty_disks_are_rebuilt(start_cluster):
    cluster = start_cluster(servers=6, capacity="256MiB")
    cluster.pause("server-0")
    snapshot = cluster.snapshot_disk("server-0")
    cluster.resume("server-0")
    put_file(cluster)
    cluster.run("encode", "/file")
    assert cluster.run_json("stat", "/file")["redundancy"] == "4+2"
    for name in ("server-0", "server-1"):
        cluster.wait_until_health()
        cluster.kill(name)
        if name == "server-0":
            cluster.restore_disk(name, snapshot)
        else:
            cluster.wipe_disk(name)
        cluster.start(name)
    cluster.wait_until_health()
    cluster.kill("server-2", "server-3")  # Each read now needs the rebuilt cells.
    assert is_stored(cluster)


def test_scrub_repairs_damaged_cells(start_encoded_cluster):
    cluster = start_encoded_cluster(servers=6)
    assert cluster.run_json("scrub")["checked_bytes"] >= 1.5 * len(CONTENTS)
    for name in ("server-0", "server-1"):
        for path in cluster.get_data_directory(name).rglob("*.data"):
            with path.open("r+b") as segment:
                for offset in range(100_000, path.stat().st_size, 300_000):
                    segment.seek(offset)
                    segment.write(b"damage")
    result = cluster.run_json("scrub")
    assert result["repaired_bytes"] > MIB
    assert (result["unrecoverable_bytes"], result["mismatched_bytes"]) == (0, 0)
    assert cluster.run_json("scrub")["repaired_bytes"] == 0
    cluster.kill("server-2", "server-3")
    assert is_stored(cluster)


def test_scrub_fails_if_a_code_set_has_too_few_reachable_cells(start_cluster):
    """N877: the groups move away from each server, so all of them stay complete."""
    cluster = start_cluster(servers=6, capacity="256MiB")
    put_file(cluster, CONTENTS[:MIB])
    cluster.run("encode", "/file")
    cluster.terminate("manager-0")
    set_config_value(cluster.directory / "manager-0/manager.toml", "backfill_grace_period", "1s")
    cluster.up()

    def stop_server(name):
        def has_left():
            status = cluster.get_status()
            [server] = [server for server in status["servers"] if server["name"] == name]
            keys = "degraded", "read_only", "unavailable"
            return server["member_count"] + sum(status["groups"][key] for key in keys) == 0

        cluster.terminate(name)
        wait_until(has_left, f"the groups have left {name}")

    stop_server("server-0")
    stop_server("server-1")
    assert cluster.run_json("scrub")["skipped_copies"] > 0
    stop_server("server-2")
    assert "code sets have too few cells" in cluster.run("scrub", expected_status=1).stderr


def test_health_shows_three_cells_in_one_failure_domain(start_encoded_cluster):
    """N876: the cells move only once a further host exists."""
    cluster = start_encoded_cluster(servers=6)
    cluster.terminate("manager-0")
    cluster.terminate(*cluster.get_node_names("server"))
    for name in ("server-0", "server-1", "server-2"):
        set_config_value(cluster.directory / name / "server.toml", "failure_domain", "rack")
    cluster.start(*cluster.get_node_names())
    wait_until(lambda: "too many cells" in get_problems(cluster), "the status names the problem")
    assert cluster.get_health() != "ok"
    cluster.up(servers=7, capacity="256MiB")
    cluster.wait_until_health()
    cluster.kill("server-0", "server-1", "server-2")
    assert is_stored(cluster)


def test_drain_and_removal_move_the_cells(start_encoded_cluster):
    cluster = start_encoded_cluster(servers=6)
    assert "add a server" in cluster.run("server", "drain", "server-0", expected_status=1).stderr
    cluster.up(servers=8, capacity="256MiB")
    wait_until(lambda: count_positions(cluster).get("server-7"), "a new server has cells")
    cluster.run("server", "remove", "server-0")
    assert count_positions(cluster)["server-0"] == 0
    cluster.wait_until_health()
    cluster.kill("server-0", "server-1")
    wait_until(
        lambda: cluster.run("server", "remove", "server-1", expected_status=None).returncode == 0,
        "the dead server is removed",
    )
    wait_until(lambda: count_positions(cluster)["server-1"] == 0, "its cells are rebuilt")
    cluster.wait_until_health()
    cluster.kill("server-2", "server-3")
    assert is_stored(cluster)


@pytest.mark.parametrize(
    ("server_count", "rack_size", "encoded_count", "file_count", "names"),
    [
        pytest.param(8, 1, 32, 32, ["server-0", "server-1"], id="two_servers"),
        pytest.param(9, 3, 32, 32, ["server-0"], id="one_rack_takes_all"),
        pytest.param(7, 1, 15, 27, ["server-0"], id="copies_and_cells"),
    ],
)
def test_drain_is_refused_if_its_cells_do_not_fit(
    start_cluster, server_count, rack_size, encoded_count, file_count, names
):
    """N921: the free space of the cluster exceeds the cells of one server."""
    cluster = start_cluster(servers=server_count, capacity="64MiB")
    cluster.down()
    for index in range(server_count):
        path = cluster.directory / f"server-{index}/server.toml"
        set_config_value(path, "failure_domain", f"rack-{index // rack_size}")
    cluster.up()
    cluster.wait_until_health()
    (cluster.directory / "source").write_bytes(CONTENTS[: 15 * MIB // 2])
    for index in range(file_count):
        cluster.run("put", "--stripe-size=64KiB", cluster.directory / "source", f"/{index}")
        if index < encoded_count:
            cluster.run("encode", f"/{index}")
    result = cluster.run("server", "drain", "--no-wait", *names, expected_status=1)
    assert "bytes of cells" in result.stderr
    assert {server["mode"] for server in cluster.get_status()["servers"]} == {"active"}


def test_dead_server_is_replaced_after_the_grace_period(start_encoded_cluster):
    cluster = start_encoded_cluster(servers=7)
    cluster.terminate("manager-0")
    for key in ("backfill_grace_period", "cell_grace_period"):
        set_config_value(cluster.directory / "manager-0/manager.toml", key, "1s")
    cluster.up()
    cluster.kill("server-0")
    wait_until(lambda: count_positions(cluster).get("server-0") == 0, "its cells are rebuilt")
    cluster.wait_until_health()
    cluster.kill("server-1", "server-2")
    assert is_stored(cluster)


def test_recovered_managers_find_the_cells(start_encoded_cluster):
    cluster = start_encoded_cluster(servers=6)
    cluster.kill(*cluster.get_node_names())
    cluster.wipe_disk("manager-0")
    cluster.start(*cluster.get_node_names("server"))
    cluster.run("manager", "recover", "--config", cluster.directory / "manager-0/manager.toml")
    cluster.up()
    assert is_stored(cluster)
    assert cluster.run_json("stat", "/file")["redundancy"] == "4+2"
    cluster.wait_until_health()
    live_bytes = count_live_bytes(cluster)
    cluster.kill("server-0")
    cluster.wipe_disk("server-0")
    cluster.start("server-0")
    cluster.wait_until_health()
    wait_until(lambda: count_live_bytes(cluster) > live_bytes - MIB, "the cells are rebuilt")


def test_encoding_without_space_keeps_the_copies(start_cluster):
    cluster = start_cluster(servers=6, capacity="64MiB")
    contents = CONTENTS * 3
    put_file(cluster, contents)
    assert "space" in cluster.run("encode", "/file", expected_status=1).stderr.lower()
    assert cluster.run_json("stat", "/file")["redundancy"] == "2 copies"
    assert is_stored(cluster, contents)


def test_changes_of_an_encoded_file(start_encoded_cluster):
    cluster = start_encoded_cluster(servers=6)
    expected = bytearray(CONTENTS[: 30 * MIB + 7])
    with cluster.connect().open("/file", os.O_RDWR) as file:
        file.truncate(len(expected))
        for offset in (5, 3 * MIB - 2, len(expected)):
            file.pwrite(b"change", offset)
            expected[offset : offset + 6] = b"change"
    assert is_stored(cluster, expected)
    cluster.run("encode", "/file")
    wait_until(lambda: count_live_bytes(cluster) < 1.6 * len(expected), "the old cells are deleted")
    cluster.kill("server-0", "server-1")
    assert is_stored(cluster, expected)
