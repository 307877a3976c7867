"""Clusters that earlier versions stored must open, whole.

A fixture is the directory of `ldfs cluster up --servers 3`, with throwaway keys. Never regenerate
one: add another for each release.
"""

import itertools
import json
import subprocess
import sys

import pytest

from faults.network import ISOLATION_COMMAND
from harness.build import LDFS_PROGRAM, SYSTEM_TEST_DIRECTORY
from harness.process import DEFAULT_TIMEOUT

# The stored ports are always free in a new network namespace.
SCRIPT_PREFIX = """
ldfs() { "$0" --config cluster/client.toml "$@"; }
ip link set lo up
"""
CHECKPOINT_SCRIPT = """
{
  "$0" cluster up cluster
  ldfs bench restore /run/state --readers 3 --size 188032 --seed 7
  ldfs scrub
  ldfs bench checkpoint /run/state --writers 3 --size 1MiB --seed 8
  ldfs bench restore /run/state --readers 2 --size 1MiB --seed 8
} >&2
"""
VERSION_2_SCRIPT = """
ldfs ls / --json > root.json
for name in list truncated; do ldfs get "/run/$name" "$name"; done >&2
ldfs status --json > status.json
"$0" --config cluster/revoked.toml ls / 2>&1 | grep -q 'is revoked'
"""
RECOVERY_SCRIPT = """
rm -r cluster/manager-*/data
for index in 0 1 2; do "$0" cluster start cluster "server-$index"; done >&2
"$0" manager recover --config cluster/manager-0/manager.toml >&2
"""


def run_on_fixture(directory, version, script):
    fixture = SYSTEM_TEST_DIRECTORY / f"fixtures/cluster_version_{version}.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", fixture], cwd=directory, check=True)
    command = [*ISOLATION_COMMAND, "bash", "-ec", SCRIPT_PREFIX + script, LDFS_PROGRAM]
    return subprocess.check_output(command, cwd=directory, text=True, timeout=DEFAULT_TIMEOUT)


def test_format_version_1_opens(tmp_path):
    script = CHECKPOINT_SCRIPT + "ldfs ls /run; ldfs get /run/truncated -"
    assert run_on_fixture(tmp_path, 1, script) == "state\ntruncated\nhello"


def check_version_2_contents(directory):
    entries = json.loads((directory / "root.json").read_text())["entries"]
    attributes = {entry["name"]: entry for entry in entries}
    assert attributes["link"]["link_target"] == "run/truncated"
    assert attributes["private"] == attributes["private"] | {
        "inode": 2829973,
        "mode": "0711",
        "uid": 1000,
        "gid": 100,
        "modification_time": "2023-11-14T22:13:20Z",
    }
    assert (directory / "truncated").read_bytes() == b"hello"
    assert (directory / "list").read_bytes() == bytes(992).join(b"%08d" % i for i in range(3000))
    servers = json.loads((directory / "status.json").read_text())["servers"]
    assert [server["state"] for server in servers] == ["up"] * 4


def test_format_version_2_opens(tmp_path):
    """Release 0.2.0 was killed with an open lease, a lock and an unlinked file.

    server-0 has two shards, and server-1 two disks. The last append is only in the log's tail.
    """
    script = CHECKPOINT_SCRIPT + VERSION_2_SCRIPT + "ldfs ls /run; ldfs get /run/log -"
    output = run_on_fixture(tmp_path, 2, script)
    assert output.split() == ["list", "log", "state", "truncated", "first", "second", "third"]
    check_version_2_contents(tmp_path)


def test_managers_recover_from_the_servers_of_format_version_2(tmp_path):
    run_on_fixture(tmp_path, 2, RECOVERY_SCRIPT + CHECKPOINT_SCRIPT + VERSION_2_SCRIPT)
    check_version_2_contents(tmp_path)


# Before the first complete start. Each leaves nodes for `cluster up` to start.
START_SCRIPTS = {
    "plain": "",
    "absent_server": """
for path in cluster/manager-* cluster/server-[01]; do "$0" cluster start cluster "${path#*/}"; done
ldfs mv /run /moved
ldfs mv /moved /run
""",
    "interrupted": """
for delay in 0.02 0.05 0.1 0.2 0.4 0.8 1.6; do
  pids=()
  for role in manager server; do
    for path in cluster/$role-*; do
      "$0" $role run --config "$path/$role.toml" >> "$path/log" 2>&1 &
      pids+=($!)
    done
  done
  sleep $delay
  kill -KILL "${pids[@]}"
  wait
  for path in cluster/*/data; do flock "$path" true; done
done
""",
}
EXPECTED_NAMES = {
    1: ["state", "truncated"],
    2: ["list", "log", "state", "truncated"],
    3: ["last", "state", "truncated"],
    4: ["last", "state", "truncated"],
    5: ["last", "state", "truncated"],
}


@pytest.mark.parametrize(
    ("version", "start"),
    [
        (3, "plain"),
        *itertools.product(EXPECTED_NAMES, ["absent_server", "interrupted"]),
    ],
)
def test_first_start_keeps_all_files(tmp_path, version, start):
    """Releases from 0.3.0 on were killed right after writing `last`."""
    script = f"{{ :\n{START_SCRIPTS[start]}}} >&2" + CHECKPOINT_SCRIPT
    script += "ldfs ls /run; ldfs get /run/truncated -"
    script += "; ldfs get /run/last -" if version >= 3 else ""
    expected_output = [*EXPECTED_NAMES[version], "hellolast" if version >= 3 else "hello"]
    assert run_on_fixture(tmp_path, version, script).split() == expected_output


def test_recovery_continues_a_damaged_copy_of_the_namespace_on_another_server(tmp_path):
    script = """
offset=8216
for path in $(find cluster -name 'namespace-*'); do
  printf damage | dd of="$path" bs=1 seek=$offset conv=notrunc status=none
  offset=$((offset + 4096))
done
"""
    script += RECOVERY_SCRIPT + CHECKPOINT_SCRIPT + "ldfs ls /run"
    assert run_on_fixture(tmp_path, 4, script).split() == EXPECTED_NAMES[4]


@pytest.mark.parametrize("version", [1, 4])
def test_migration_removes_the_copies_and_leaves_a_recoverable_namespace(tmp_path, version):
    script = """
{
  "$0" cluster up cluster
  ldfs mv /run/truncated /moved
  while find cluster -name 'namespace-*' | grep -q .; do sleep 0.05; done
  "$0" cluster down cluster
} >&2
"""
    script += RECOVERY_SCRIPT + CHECKPOINT_SCRIPT + "ldfs get /moved -"
    assert run_on_fixture(tmp_path, version, script) == "hello"


def test_managers_recover_from_the_servers_of_format_version_3(tmp_path):
    script = RECOVERY_SCRIPT + CHECKPOINT_SCRIPT
    assert run_on_fixture(tmp_path, 3, script + "ldfs get /run/truncated -") == "hello"


RECORD_SIZE = 3001  # Of appends. Most cross the end of a stripe, which has 4 KiB.
# The size at which release 0.4.0 ended `overhang`, whose appender died during its seventh record.
VISIBLE_OVERHANG_SIZE = 20480


def make_lines(label, line_count, line_size=1000):
    lines = (f"{label} {index} ".ljust(line_size - 1, ".") + "\n" for index in range(line_count))
    return "".join(lines).encode()


APPENDS_AROUND_TRUNCATE = make_lines("cut", 2, RECORD_SIZE) + make_lines("later", 4, RECORD_SIZE)
# The files under /shapes. All except `log_tail` were written before a restart.
SHAPE_FILES = {
    "empty": b"",
    "small": make_lines("small", 1),
    "three_stripes": make_lines("three", 10),
    "all_groups": make_lines("all", 300),
    "shrunk": make_lines("shrunk", 10),
    "extended": make_lines("extended", 5).ljust(300_000, b"\0"),
    "rewritten": bytes(20_000) + make_lines("new", 6),
    "sparse": b"begin".ljust(5 * 2**20, b"\0") + b"end",
    "appended": make_lines("appended", 100, RECORD_SIZE),
    "appended_after_truncate": APPENDS_AROUND_TRUNCATE,
    "log_tail": APPENDS_AROUND_TRUNCATE,
    "overhang": make_lines("overhang", 7, RECORD_SIZE),
}
APPEND_PROGRAM = """
import os, pathlib, sys
from harness.client import Client
with Client(pathlib.Path("cluster/client.toml")) as client:
    for name in sys.argv[1:]:
        client.open(f"/shapes/{name}", os.O_WRONLY | os.O_APPEND).pwrite(b"appended", 0)
"""


@pytest.mark.parametrize("start_script", ["", RECOVERY_SCRIPT], ids=["plain", "recovered"])
@pytest.mark.parametrize("version", [4, 5])
def test_files_keep_their_contents_and_sizes(tmp_path, version, start_script):
    files = dict(SHAPE_FILES)
    if version >= 5:
        del files["overhang"]  # Appends are atomic.
    names = " ".join(files)
    script = f"""
for name in {names}; do ldfs get "/shapes/$name" "$name.before"; done
PYTHONPATH={SYSTEM_TEST_DIRECTORY} {sys.executable} -c '{APPEND_PROGRAM}' {names}
for name in {names}; do ldfs get "/shapes/$name" "$name.after"; done
"""
    run_on_fixture(tmp_path, version, start_script + CHECKPOINT_SCRIPT + script)
    for name, expected in files.items():
        # The last record of "overhang" was never acknowledged, and 0.4.0 showed the same part.
        expected_size = VISIBLE_OVERHANG_SIZE if name == "overhang" else len(expected)
        contents = (tmp_path / f"{name}.before").read_bytes()
        assert len(contents) == expected_size, name
        assert expected.startswith(contents), name
        assert (tmp_path / f"{name}.after").read_bytes() == contents + b"appended", name


def test_appends_that_release_0_5_had_not_finished_are_whole_or_absent(tmp_path):
    """All nodes were killed while each file under /interrupted got an append of 5,000 bytes.

    Its two atomic steps are the stripe size, 4,096 bytes, and the remainder.
    """
    acknowledged_counts = [8, 6, 5, 5, 4, 4, 4, 3]
    run_on_fixture(tmp_path, 5, CHECKPOINT_SCRIPT + "ldfs get -r /interrupted interrupted >&2")
    for index, count in enumerate(acknowledged_counts):
        records = make_lines("record", count + 1, 5000)
        expected = [records[: count * 5000 + size] for size in (0, 4096, 5000)]
        assert (tmp_path / f"interrupted/{index}").read_bytes() in expected, index


@pytest.mark.parametrize("version", EXPECTED_NAMES)
def test_usage_includes_the_files_of_each_release(tmp_path, version):
    script = """
"$0" cluster up cluster >&2
until ldfs du / --json > total.json && grep -q '"is_current": true' total.json; do :; done
ldfs du /run --json > run.json
ldfs ls /run --json > entries.json
ldfs quota show --json > quotas.json
"""
    script += "ldfs du /shapes/sparse --json > sparse.json" if version >= 4 else ""
    run_on_fixture(tmp_path, version, script)
    reports = {path.stem: json.loads(path.read_text()) for path in tmp_path.glob("*.json")}
    sizes = {entry["name"]: entry["size"] for entry in reports["entries"]["entries"]}
    if version == 2:
        sizes["list"] = 8 * 3000  # The rest is holes.
    assert reports["run"]["used_bytes"] == sum(sizes.values())
    assert reports["run"]["file_count"] == len(EXPECTED_NAMES[version])
    for key in ("file_count", "directory_count"):
        assert sum(user[key] for user in reports["quotas"]["users"]) == reports["total"][key]
    if version >= 4:
        assert reports["sparse"]["used_bytes"] == len(b"beginend")
