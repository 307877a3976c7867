"""put, get, ls, stat, mkdir, mv, rm and truncate."""

import os
import random
import resource
import signal
import subprocess

import pytest

from harness.build import LDFS_PROGRAM
from harness.process import DEFAULT_TIMEOUT

MIB = 1024 * 1024


def list_names(cluster, path="/"):
    return cluster.run("ls", path).stdout.splitlines()


@pytest.mark.sanitizer
def test_put_and_get_replace_their_destination(cluster, tmp_path):
    source, destination = tmp_path / "source", tmp_path / "destination"
    for size in (70 * MIB + 1, 8 * MIB, 47008, 0):
        data = random.Random(size).randbytes(size)
        source.write_bytes(data)
        cluster.run("put", source, "/file")
        cluster.run("get", "/file", destination)
        is_equal = destination.read_bytes() == data
        assert is_equal, f"size={size}"
    assert list_names(cluster) == ["file"]


def test_streams_directories_and_modes(cluster, tmp_path):
    source = tmp_path / "private"
    source.write_text("old")
    source.chmod(0o600)
    cluster.run("put", source, "/")
    cluster.run("put", "-", "/private", input="new")
    assert cluster.run("get", "/private", "-").stdout == "new"
    assert cluster.run_json("stat", "/private")["mode"] == "0600"

    cluster.run("get", "/private", tmp_path)
    assert (source.read_text(), source.stat().st_mode & 0o777) == ("new", 0o600)
    assert "No space" in cluster.run("get", "/private", "/dev/full", expected_status=1).stderr


@pytest.mark.sanitizer
def test_namespace_commands(cluster):
    cluster.run("mkdir", "-p", "/a/b", "/a/c")
    cluster.run("mkdir", "/a/b", expected_status=1)
    cluster.run("put", "-", "/a/line\nbreak", input="abcdef")
    assert list_names(cluster, "/a") == ["b", "c", '"line\\nbreak"']

    cluster.run("mv", "/a/line\nbreak", "/file")
    cluster.run("mv", "/file", "/a/b")
    cluster.run("truncate", "/a/b/file", 2)
    cluster.run("truncate", "--size=4", "/a/b/file")
    assert cluster.run("get", "/a/b/file", "-").stdout == "ab\0\0"
    (entry,) = cluster.run_json("ls", "/a/b")["entries"]
    assert (entry["name"], entry["type"], entry["size"]) == ("file", "file", 4)
    assert cluster.run("ls", "-l", "/a/b").stdout.split()[3] == "4"

    cluster.run("put", "-", "/other", input="other")
    cluster.run("mv", "--no-clobber", "/other", "/a/b/file", expected_status=1)
    for arguments in (["/a"], ["-r", "/"], ["-r", "/a/b/.."], ["/missing"]):
        cluster.run("rm", *arguments, expected_status=1)
    assert list_names(cluster, "/a/b") == ["file"]
    cluster.run("rm", "-rf", "/a/", "/missing", "/other")
    assert list_names(cluster) == []


def test_failed_put_keeps_the_destination(cluster, tmp_path):
    cluster.run("put", "-", "/file", input="old")
    for source in (tmp_path / "missing", tmp_path):
        cluster.run("put", source, "/file", expected_status=1)

    command = [LDFS_PROGRAM, "put", "-", "/file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, env=cluster.environment) as process:
        process.stdin.write(bytes(9 * MIB))
        process.send_signal(signal.SIGINT)
        assert process.wait(DEFAULT_TIMEOUT) == 1
    assert list_names(cluster) == ["file"]
    assert cluster.run("get", "/file", "-").stdout == "old"


def test_failed_get_keeps_the_destination(cluster, tmp_path):
    destination = tmp_path / "output" / "file"
    destination.parent.mkdir()
    destination.write_text("old")
    cluster.run("put", "-", "/file", input="x" * 2 * MIB)

    def limit_file_size():
        resource.setrlimit(resource.RLIMIT_FSIZE, (MIB, MIB))
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)

    cluster.run("get", "/missing", destination, expected_status=1)
    cluster.run("get", "/file", destination, expected_status=1, preexec_fn=limit_file_size)
    assert list(destination.parent.iterdir()) == [destination]
    assert destination.read_text() == "old"


def test_get_to_a_descriptor_keeps_the_file_behind_it(cluster, tmp_path):
    cluster.run("put", "-", "/appended", input="data\n")
    (tmp_path / "absolute").symlink_to("/dev/stdout")
    (tmp_path / "relative").symlink_to("absolute")
    script = """
        echo first
        for name in /dev/{stdout,stderr,fd/1,./stdout} /proc/self/fd/3 \
            /proc/{$$,thread-self}/fd/1 "$1"/{absolute,relative}; do
          "$0" get /appended $name 2>&1 3>&1
        done
        echo last
    """
    with (tmp_path / "output").open("a") as output:
        command = ["bash", "-ec", script, LDFS_PROGRAM, tmp_path]
        subprocess.run(
            command, env=cluster.environment, stdout=output, check=True, timeout=DEFAULT_TIMEOUT
        )
    assert (tmp_path / "output").read_text().split() == ["first", *["data"] * 9, "last"]


def test_get_refuses_a_file_behind_a_descriptor_that_it_did_not_inherit(cluster, tmp_path):
    cluster.run("put", "-", "/not-inherited", input="data")
    destination = tmp_path / "output"
    destination.write_text("old")
    with destination.open("a") as output:
        name = f"/proc/{os.getpid()}/fd/{output.fileno()}"
        result = cluster.run("get", "/not-inherited", name, expected_status=1)
    assert "did not inherit" in result.stderr
    assert destination.read_text() == "old"


@pytest.mark.parametrize("name", ["-", "/dev/fd/1"])
def test_get_waits_for_a_nonblocking_pipe(cluster, name):
    data = random.Random(0).randbytes(2 * MIB).hex()
    cluster.run("put", "-", "/nonblocking", input=data)
    output = subprocess.check_output(
        [LDFS_PROGRAM, "get", "/nonblocking", name],
        env=cluster.environment,
        preexec_fn=lambda: os.set_blocking(1, False),
        timeout=DEFAULT_TIMEOUT,
    )
    assert output == data.encode()


@pytest.mark.parametrize("has_acl", [True, False], ids=["own_acl", "inheritable_acl"])
def test_get_keeps_the_access_of_the_replaced_file(cluster, tmp_path, has_acl):
    target = tmp_path / "local/file"
    target.parent.mkdir()
    target.touch(0o640)
    rule, path = ("u:7:rw,g::-", target) if has_acl else ("d:u:7:rw", target.parent)
    subprocess.run(["setfacl", "-m", rule, path], check=True)
    expected = subprocess.check_output(["getfacl", "-p", target])
    cluster.run("put", "-", "/file", input="new")
    cluster.run("get", "/file", target)
    assert (target.read_text(), subprocess.check_output(["getfacl", "-p", target])) == (
        "new",
        expected,
    )


def test_ls_shows_a_dangling_link(cluster, mounts):
    (mounts[0] / "link").symlink_to("missing")
    assert cluster.run("ls", "-l", "/link").stdout.endswith("/link -> missing\n")
