"""Usage, quotas and st_blocks on a real cluster."""

import errno
import os
import subprocess
import sys

import pytest

from harness.build import LDFS_PROGRAM
from harness.metrics import scrape_metrics
from harness.process import DEFAULT_TIMEOUT, wait_until

MIB = 1 << 20
RECORD = b"r" * 47008
# Writes slowly, so that the cluster does not fill up during the overshoot.
WRITER_PROGRAM = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | int(sys.argv[2]))
try:
    while os.write(descriptor, b"r" * 47008):
        time.sleep(0.02)
except OSError as error:
    print(error.errno)
"""


def query_usage(cluster, path):
    usage = cluster.run_json("du", path)
    return usage["used_bytes"], usage["file_count"]


def try_write(file):
    try:
        file.pwrite(b"x", 0)
    except OSError as error:
        return error.errno
    return 0


@pytest.mark.sanitizer
def test_full_user_gets_edquot_until_a_removal(cluster):
    client = cluster.connect()
    cluster.run("quota", "set", "--user", os.getuid(), "--bytes=1MiB")
    idle_file = client.open("/idle")
    with client.open("/large") as file:
        file.pwrite(bytes(MIB), 0)
    assert cluster.run_json("quota", "show")["users"] == [
        {
            "uid": os.getuid(),
            "used_bytes": MIB,
            "file_count": 2,
            "directory_count": 0,
            "byte_limit": MIB,
            "file_limit": 0,
        }
    ]
    assert try_write(idle_file) == errno.EDQUOT
    assert "quota" in cluster.run("put", __file__, "/new", expected_status=1).stderr
    manager, *servers = [scrape_metrics(cluster.directory / n) for n in cluster.get_node_names()]
    assert sum(server["ldfs_server_quota_errors_total"] for server in servers) == 1
    assert manager[f'ldfs_quota_used_bytes{{kind="user",id="{os.getuid()}"}}'] == MIB
    client.unlink("/large")
    wait_until(lambda: try_write(idle_file) == 0, "the user may write again")


def test_writers_on_a_mount_stop_at_their_directories_limits(cluster, start_mount):
    mount = start_mount(cluster.config_path).path
    prefixes = {"plain": [], "append": [], "preloaded": [LDFS_PROGRAM, "run", "--"]}
    writers = []
    for name, prefix in prefixes.items():
        (mount / name).mkdir()
        cluster.run("quota", "set", f"--directory=/{name}", "--bytes=200KB")
        flags = str(os.O_APPEND if name == "append" else 0)
        command = [*prefix, sys.executable, "-c", WRITER_PROGRAM, mount / name / "file", flags]
        writers.append(subprocess.Popen(command, stdout=subprocess.PIPE, env=cluster.environment))
    for name, writer in zip(prefixes, writers, strict=True):
        assert int(writer.communicate(timeout=DEFAULT_TIMEOUT)[0]) == errno.EDQUOT, name
        assert query_usage(cluster, f"/{name}")[0] >= 200_000
    cluster.run("bench", "checkpoint", "/state", "--writers=4", "--size=4MiB")
    (mount / "plain/file").write_bytes(b"")
    assert query_usage(cluster, "/plain") == (0, 1)
    (mount / "plain/file").write_bytes(RECORD)


def test_usage_survives_a_crash_and_a_rebuild(cluster):
    cluster.run("mkdir", "-p", "/run/step")
    cluster.run("quota", "set", "--directory=/run", "--files=2")
    cluster.connect().open("/run/step/state").pwrite(bytes(5 * MIB), MIB)
    cluster.kill(*cluster.get_node_names())
    cluster.wipe_disk("server-0")
    cluster.up()
    cluster.wait_until_health()
    wait_until(lambda: cluster.run_json("du", "/")["is_current"], "all groups have answered")
    assert query_usage(cluster, "/run") == (5 * MIB, 1)
    assert cluster.run("du", "/run").stdout.split()[4:] == ["5.0", "MiB", "1", "1", "/run"]
    assert "full" in cluster.run("quota", "show").stdout
    assert "quota" in cluster.run("mkdir", "/run/next", expected_status=1).stderr


def test_bad_arguments_change_nothing(cluster):
    cluster.connect().open("/file").close()
    for arguments in (["--bytes=1"], ["--user=1"], ["--user=1", "--directory=/", "--bytes=1"]):
        cluster.run("quota", "set", *arguments, expected_status=2)
    for argument in ("--user=-1", "--user=alice"):
        cluster.run("quota", "set", argument, "--bytes=1", expected_status=2)
    cluster.run("quota", "set", "--user=1", "--files=-1", expected_status=2)
    for path in ("/file", "/absent", ""):
        cluster.run("quota", "set", "--directory", path, "--bytes=1", expected_status=1)
    assert "/absent" in cluster.run("du", "/absent", expected_status=1).stderr
    report = cluster.run_json("quota", "show")
    assert (len(report["users"]), report["directories"]) == (1, [])


def test_block_and_inode_counts_are_current_on_another_mount(mounts, tmp_path):
    with (mounts[0] / "sparse").open("wb", buffering=0) as file:
        file.truncate(1024 * MIB)
        assert (mounts[1] / "sparse").stat().st_blocks == 0
        for count, offset in enumerate((0, 3 * MIB - 100, 900 * MIB), 1):
            os.pwrite(file.fileno(), bytes(512), offset)
            assert (mounts[1] / "sparse").stat().st_blocks == count
            assert os.fstat(file.fileno()).st_blocks == count
        file.truncate(MIB)
        assert (mounts[1] / "sparse").stat().st_blocks == 1
        os.pwrite(file.fileno(), RECORD, 2 * MIB)
        subprocess.run(["tar", "-cSf", tmp_path / "tar", "-C", mounts[1], "sparse"], check=True)
    assert subprocess.check_output(["tar", "-xOf", tmp_path / "tar"]) == bytes(2 * MIB) + RECORD
    (mounts[0] / "directory").mkdir()

    def count_used_inodes():
        space = os.statvfs(mounts[1])
        return space.f_files - space.f_ffree

    wait_until(lambda: count_used_inodes() == 3, "df -i counts the root, a file and a directory")
