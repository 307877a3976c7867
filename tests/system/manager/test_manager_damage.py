"""Damage to one manager's files changes no answer, and its peers repair it."""

import base64
import contextlib
import http.client
import os
import random
import re
import signal
import time

import pytest

from harness.etcd import (
    MANAGERS,
    call_etcd,
    check_files,
    create_file,
    extend_log_past_snapshot,
    get_etcd_pid,
    kill_managers,
)
from harness.manager_damage import (
    CACHE_FILE_PATTERNS,
    DAMAGE_KINDS,
    FILE_PATTERNS,
    damage_file,
    find_files,
    find_records,
    flip_bits,
    get_value_size,
)
from harness.metrics import scrape_metrics
from harness.process import is_stopped, wait_until

# Clients ask this manager first, and a recovery prefers it among equal logs.
DAMAGED = MANAGERS[0]
NAMES = [f"checkpoint-{index:03}" for index in range(96)]
PATHS = [f"/{name}" for name in NAMES]
GROUP_KEYS = [f"placement/groups/{index:08x}" for index in range(32)]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=2, managers=3, capacity="64MiB")


@contextlib.contextmanager
def pause_member(cluster, name=DAMAGED):
    pid = get_etcd_pid(cluster, name)
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: is_stopped(pid), "etcd is stopped")
    yield
    os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def restart_managers(cluster):
    names = cluster.get_node_names("manager")
    for name in filter(cluster.is_running, reversed(names)):
        kill_managers(cluster, name)
    yield
    cluster.start(*names)


def get_database(cluster, name=DAMAGED):
    (path,) = find_files(cluster.get_data_directory(name), "database")
    return path


def create_stored_files(cluster):
    for path in PATHS:
        create_file(cluster, path)
    wait_until(
        lambda: all(
            find_records(get_database(cluster, name).read_bytes(), GROUP_KEYS[-1])
            for name in cluster.get_node_names("manager")
            if not is_stopped(get_etcd_pid(cluster, name))
        ),
        "etcd has written its databases",
    )


def flip_record_bits(cluster, field, name=DAMAGED):
    """Flip a bit in `field` of the records of GROUP_KEYS, at an offset that differs among them."""
    database = get_database(cluster, name).read_bytes()
    offsets = []
    for index, key in enumerate(GROUP_KEYS):
        for record in find_records(database, key):
            key_end = record.start() + len(key)
            candidates = {
                "key": range(record.start(), key_end),
                "revisions": [
                    offset + 1
                    for offset in range(key_end, record.end() - 2)
                    if database[offset] == ord("\x18")
                ][-1:],
                "value": range(record.end(), record.end() + get_value_size(record)),
            }[field]
            offsets.append(candidates[index % len(candidates)])
    assert len(offsets) >= len(GROUP_KEYS)
    flip_bits(get_database(cluster, name), offsets)


def read_local_groups(cluster, name, revision=0):
    """Return the revision of one member's database, and its GROUP_KEYS' values at `revision`."""
    key, range_end = (
        base64.b64encode(f"data/{key}".encode()).decode()
        for key in (GROUP_KEYS[0], GROUP_KEYS[-1] + "\0")
    )
    reply = {}

    def read_range():
        # The member may be joining again, or may not have reached `revision` yet.
        with contextlib.suppress(OSError, http.client.HTTPException):
            request = {"key": key, "range_end": range_end, "revision": revision}
            reply.update(
                call_etcd(cluster.directory / name, "kv/range", serializable=True, **request)
            )
        return "kvs" in reply

    wait_until(read_range, f"{name} has the groups at revision {revision}")
    return reply["header"]["revision"], [pair["value"] for pair in reply["kvs"]]


def check_damaged_manager_is_repaired(cluster, *paths):
    """Check `paths` with the data of DAMAGED alone."""
    cluster.up()
    with restart_managers(cluster):
        for name in MANAGERS[1:]:
            cluster.wipe_disk(name)
    check_files(cluster, *paths)


@pytest.mark.parametrize("interrupt", [pause_member, restart_managers])
@pytest.mark.parametrize("field", ["key", pytest.param("value", marks=pytest.mark.sanitizer)])
def test_a_flipped_bit_in_an_entry_changes_no_answer(cluster, field, interrupt):
    create_stored_files(cluster)
    listing = cluster.run_json("ls", "/")
    with interrupt(cluster):
        flip_record_bits(cluster, field)
    check_files(cluster, *PATHS)
    assert cluster.run_json("ls", "/") == listing
    if interrupt is pause_member:
        wait_until(
            lambda: scrape_metrics(cluster.directory / DAMAGED)["ldfs_manager_damage_total"],
            "the manager finds the damage",
        )
    check_damaged_manager_is_repaired(cluster, *PATHS)


def test_a_flipped_bit_in_a_revision_of_etcd_loses_no_change(cluster):
    """If etcd compared that revision, the damaged member alone would change the groups."""
    create_stored_files(cluster)
    _, old_groups = read_local_groups(cluster, DAMAGED)
    with pause_member(cluster):
        flip_record_bits(cluster, "revisions")
    cluster.kill("server-0")
    cluster.up()
    revision, groups = read_local_groups(cluster, DAMAGED)
    assert all(old != new for old, new in zip(old_groups, groups, strict=True))
    with cluster.connect() as client:
        for path in PATHS:
            client.rename(path, f"{path}.old")
    kill_managers(cluster, DAMAGED)
    assert cluster.run("ls", "/").stdout.split() == [f"{name}.old" for name in NAMES]
    assert cluster.get_status()["groups"]["degraded"] == 0
    for name in MANAGERS[1:]:
        assert read_local_groups(cluster, name, revision)[1] == groups


@pytest.mark.parametrize("file_kind", FILE_PATTERNS)
@pytest.mark.parametrize("interrupt", [pause_member, restart_managers])
def test_each_damaged_file_is_repaired(cluster, file_kind, interrupt):
    def count_repairs():
        log = cluster.read_log(DAMAGED)
        return log.count("the etcd member is ready") + log.count("is rewritten")

    def wait_for_repair(previous_count):
        wait_until(lambda: count_repairs() > previous_count, "the damage is repaired")

    generator = random.Random(1)
    if file_kind == "snapshot":
        extend_log_past_snapshot(cluster)
    paths: list[str] = []
    for damage_kind in DAMAGE_KINDS:
        if interrupt is restart_managers:  # Only one undamaged manager gets the next file.
            kill_managers(cluster, MANAGERS[2])
        paths.append(f"/{len(paths)}")
        create_file(cluster, paths[-1])
        repair_count = count_repairs()
        with interrupt(cluster):
            path = find_files(cluster.get_data_directory(DAMAGED), file_kind)[-1]
            damage_file(path, damage_kind, generator)
        check_files(cluster, *paths)
        wait_for_repair(repair_count)
        cluster.up()
    check_damaged_manager_is_repaired(cluster, *paths)


def test_a_stalled_audit_does_not_postpone_the_next(cluster):
    """N950: the interval was 100 times the duration of the last audit."""
    with pause_member(cluster):
        time.sleep(8)  # An audit starts every 5 s.
    time.sleep(1)  # It ends, and finds no damage.
    (path,) = find_files(cluster.get_data_directory(DAMAGED), "log")
    damage_file(path, "flip", random.Random(1))
    wait_until(
        lambda: scrape_metrics(cluster.directory / DAMAGED)["ldfs_manager_damage_total"],
        "the manager finds the damage",
    )


@pytest.mark.parametrize("manager_count", [1, 3])
@pytest.mark.parametrize("pattern", CACHE_FILE_PATTERNS)
def test_damaged_namespace_caches_are_rebuilt_from_the_servers(
    start_cluster, manager_count, pattern
):
    cluster = start_cluster(servers=2, managers=manager_count, capacity="64MiB")
    generator = random.Random(1)
    with restart_managers(cluster):  # The start moves the log into a table.
        pass
    for index, damage_kind in enumerate(DAMAGE_KINDS):
        create_file(cluster, PATHS[index])
        with restart_managers(cluster):
            for name in cluster.get_node_names("manager"):
                for path in sorted(cluster.get_data_directory(name).glob(pattern)):
                    damage_file(path, damage_kind, generator, bit_count=1)
        check_files(cluster, *PATHS[: index + 1])
        assert cluster.run("ls", "/").stdout.split() == NAMES[: index + 1]


def test_a_joining_manager_refuses_a_damaged_copy(cluster):
    """Both running members are damaged, so whichever leads sends a damaged snapshot."""
    extend_log_past_snapshot(cluster)
    create_stored_files(cluster)
    kill_managers(cluster, MANAGERS[2])
    intact_database = get_database(cluster, MANAGERS[2])
    for name in MANAGERS[:2]:
        with pause_member(cluster, name):
            flip_record_bits(cluster, "key", name)
    cluster.start(MANAGERS[2])
    wait_until(lambda: "ldfs manager recover" in cluster.read_log(MANAGERS[2]), "all refuse")
    assert cluster.get_health() == "unavailable"
    assert intact_database.exists()


def damage_deleted_token(cluster, name):
    """Return the database's path. A member reads a deleted token only when it loads a database."""
    with pause_member(cluster, name):
        database = get_database(cluster, name)
        tokens = list(re.finditer(rb"token/(?=0{15}5\x10)", database.read_bytes()))
        assert tokens
        flip_bits(database, [token.end() for token in tokens])
    return database


@pytest.mark.xfail(reason="K79: audits read only current records", strict=True, raises=TimeoutError)
def test_an_audit_finds_a_damaged_deleted_token(cluster):
    extend_log_past_snapshot(cluster)
    create_stored_files(cluster)
    damage_deleted_token(cluster, DAMAGED)
    wait_until(
        lambda: scrape_metrics(cluster.directory / DAMAGED)["ldfs_manager_damage_total"],
        "an audit, which runs every 5 s, finds the damage",
        timeout=7,
    )


def test_a_leader_whose_database_no_member_can_load_is_replaced(cluster):
    extend_log_past_snapshot(cluster)
    create_file(cluster, "/file")
    statuses = {
        name: call_etcd(cluster.directory / name, "maintenance/status") for name in MANAGERS
    }
    joiner, _, leader = sorted(
        MANAGERS, key=lambda name: statuses[name]["leader"] == statuses[name]["header"]["member_id"]
    )
    kill_managers(cluster, joiner)
    database = damage_deleted_token(cluster, leader)
    cluster.up()
    assert f"the copy from {leader} is damaged" in cluster.read_log(joiner)
    wait_until(lambda: not database.exists(), "the former leader has a new copy")
    check_files(cluster, "/file")


def test_a_sole_damaged_manager_refuses_to_start(start_cluster):
    cluster = start_cluster(servers=2, capacity="64MiB")
    create_stored_files(cluster)
    kill_managers(cluster, DAMAGED)
    flip_record_bits(cluster, "key")
    result = cluster.run("cluster", "up", cluster.directory, expected_status=1)
    assert "the data of manager-0 is damaged" in result.stderr


def test_damaged_manifest_of_the_namespace_cache_loses_no_name(start_cluster):
    """RocksDB then opens without its newest table file, and replays its later log."""
    cluster = start_cluster(servers=2, managers=1)
    create_file(cluster, "/first")
    cluster.terminate("manager-0")
    cluster.up()  # RocksDB moves its log into a table file.
    create_file(cluster, "/second")
    cluster.terminate("manager-0")
    directory = cluster.get_data_directory("manager-0") / "namespace"
    path = directory / (directory / "CURRENT").read_text().strip()
    manifest = bytearray(path.read_bytes())
    record_offsets = [0]  # A header has a checksum of 4 bytes, a length of 2, and a type of 1.
    while (offset := record_offsets[-1]) < len(manifest):
        record_offsets.append(
            offset + 7 + int.from_bytes(manifest[offset + 4 : offset + 6], "little")
        )
    manifest[record_offsets[-3] + 5] ^= 0x10
    path.write_bytes(manifest)
    cluster.up()
    check_files(cluster, "/first", "/second")
