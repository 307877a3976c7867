"""`ldfs put -r` and `get -r`, and round trips with rsync and tar."""

import contextlib
import os
import pty
import random
import signal
import subprocess

import pytest

from harness.build import LDFS_PROGRAM
from harness.process import DEFAULT_TIMEOUT, is_stopped, wait_until

MIB = 1 << 20
ODD_NAMES = ["with space", "line\nbreak", "-r", "{}", "x" * 255, os.fsdecode(b"\xff\xfe")]
# Sends the signal at a copy's first read or write of a local file from OFFSET_MIB on.
INTERRUPT_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <sys/mman.h>
#include <unistd.h>
static void interrupt_at(off_t offset) {
  static _Atomic int pass_count;  // The verification is the second pass over the source.
  if (offset == OFFSET_MIB << 20) ++pass_count;
  if (offset < OFFSET_MIB << 20 || (VERIFIES && pass_count < 2)) return;
  kill(getpid(), SIGNAL_NUMBER);
  usleep(500000);
}
ssize_t pread(int file, void* data, size_t size, off_t offset) {
  interrupt_at(offset);
  return ((typeof(&pread))dlsym(RTLD_NEXT, "pread"))(file, data, size, offset);
}
ssize_t pwrite(int file, const void* data, size_t size, off_t offset) {
  interrupt_at(offset);
  return ((typeof(&pwrite))dlsym(RTLD_NEXT, "pwrite"))(file, data, size, offset);
}
int madvise(void* address, size_t size, int advice) {  // On tmpfs, this prevents the mapping.
  if (advice == MADV_POPULATE_WRITE) return -1;
  return ((typeof(&madvise))dlsym(RTLD_NEXT, "madvise"))(address, size, advice);
}
"""
# Stops the process before it sends the bytes "paused".
SEND_PAUSE_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <string.h>
#include <sys/socket.h>
ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  for (size_t index = 0; index < message->msg_iovlen; ++index) {
    const struct iovec part = message->msg_iov[index];
    if (memmem(part.iov_base, part.iov_len, "paused", 6)) raise(SIGSTOP);
  }
  return ((typeof(&sendmsg))dlsym(RTLD_NEXT, "sendmsg"))(socket, message, flags);
}
"""
# Stops the process after it has opened an existing file for writing.
REOPEN_PAUSE_SOURCE = """
#define _GNU_SOURCE
#include <linux/fcntl.h>
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>
int openat(int directory, const char* name, int flags, int mode) {
  const int file = syscall(SYS_openat, directory, name, flags, mode);
  if ((flags & (O_RDWR | O_CREAT)) == O_RDWR) raise(SIGSTOP);
  return file;
}
"""


@pytest.fixture
def tree(tmp_path):
    generator = random.Random(1)
    root = tmp_path / "tree"
    (root / "sub/empty").mkdir(parents=True)
    for name in [*ODD_NAMES, "sub/small", ".ldfs-partial-0123456789abcdef"]:
        (root / name).write_bytes(generator.randbytes(generator.randrange(1, 50_000)))
    (root / "empty").touch(0o400)
    (root / "large").write_bytes(generator.randbytes(13 * MIB + 1))
    with (root / "sparse").open("wb") as file:
        os.pwrite(file.fileno(), b"record", 9 * MIB + 4095)
        file.truncate(30 * MIB + 5)
    (root / "link").symlink_to("sub")
    (root / "dangling").symlink_to("../missing")
    for name in ("sub/second", "third"):
        os.link(root / "sub/small", root / name)
    (root / "read-only").touch()
    for name in ("sub", "sub/small", "read-only"):
        os.setxattr(root / name, "user.checksum", generator.randbytes(300))
    (root / "read-only").chmod(0o400)
    subprocess.run(["setfacl", "-m", "u:7:r", root / "large", root / "read-only"], check=True)
    subprocess.run(["setfacl", "-m", "g:7:rx,d:g:8:r", root / "sub"], check=True)
    if os.geteuid() == 0:
        for name in ("link", "sub", "large"):
            os.lchown(root / name, 1234, 4321)
    (root / "large").chmod(0o4750)
    (root / "sub").chmod(0o2555)
    for index, path in enumerate([root, *sorted(root.rglob("*"))]):
        os.utime(path, ns=(1, (index - 1) * 10**17 + 123), follow_symlinks=False)
    return root


def describe_tree(root):
    entries = {}
    for path in [root, *root.rglob("*")]:
        status = path.lstat()
        contents = None
        if path.is_symlink():
            contents = path.readlink()
        elif path.is_file():
            contents = hash(path.read_bytes())
        attributes = status.st_mode, status.st_uid, status.st_gid, status.st_mtime_ns
        keys = os.listxattr(path, follow_symlinks=False)
        values = {key: os.getxattr(path, key) for key in keys}
        link_count = None if path.is_dir() else status.st_nlink
        entries[path.relative_to(root)] = (*attributes, link_count, values, contents)
    return entries


def list_versions(root):
    paths = (path for path in root.rglob("*") if path.is_symlink() or path.is_file())
    return {path: (path.lstat().st_ino, path.lstat().st_ctime_ns) for path in paths}


def list_temporary_files(directory):
    return list(directory.glob(".ldfs-partial-*-*"))


@pytest.mark.sanitizer
def test_round_trip_is_identical_and_a_repetition_writes_nothing(cluster, mounts, tree, tmp_path):
    stored, copy = mounts[0] / "stored", tmp_path / "copy"
    cluster.run("put", "-r", "--verify", f"{tree}/.", "/stored")
    cluster.run("get", "-r", "--verify", "--jobs", 3, "/stored/.", copy)
    assert describe_tree(tree) == describe_tree(stored) == describe_tree(copy)
    assert (copy / "sparse").stat().st_blocks * 512 < MIB
    versions = list_versions(stored), list_versions(copy)
    for options in ([], ["--verify"]):
        cluster.run("put", "-r", *options, f"{tree}/.", "/stored")
        cluster.run("get", "-r", *options, "/stored/.", copy)
    assert list_versions(stored) == versions[0]
    assert list_versions(copy) == versions[1]

    (tree / "sub/small").write_bytes(b"changed")
    (tree / "added").write_bytes(b"added")
    (tree / "empty").chmod(0o444)
    os.removexattr(tree / "sub", "system.posix_acl_default")
    os.setxattr(tree / "sparse", "user.added", b"")
    (tree / "sub/added").write_bytes(b"It must not keep an inherited ACL.")
    (tree / "link").unlink()
    (tree / "link").symlink_to("large")
    cluster.run("put", "-r", f"{tree}/.", "/stored")
    cluster.run("get", "-r", "/stored/.", copy)
    assert describe_tree(tree) == describe_tree(copy)
    assert list_versions(copy)[copy / "large"] == versions[1][copy / "large"]


def test_copies_skip_holes_that_exceed_the_capacity(cluster, tmp_path):
    with (tmp_path / "sparse").open("wb") as file:
        os.pwrite(file.fileno(), b"record", 1 << 40)
    cluster.run("put", "-r", "--verify", tmp_path / "sparse", "/")
    assert cluster.run_json("stat", "/sparse")["size"] == (1 << 40) + 6
    cluster.run("get", "-r", "--verify", "/sparse", tmp_path / "copy")
    with (tmp_path / "copy").open("rb") as file:
        assert os.pread(file.fileno(), 10, 1 << 40) == b"record"


def test_verify_replaces_a_damaged_copy(cluster, tree, tmp_path):
    copy = tmp_path / "copy"
    cluster.run("put", "-r", f"{tree}/.", "/stored")
    cluster.run("get", "-r", "/stored/.", copy)
    for name, size in (("sparse", None), ("large", MIB)):
        status = (copy / name).stat()
        with (copy / name).open("r+b") as file:
            os.pwrite(file.fileno(), b"damage", 20 * MIB)
            file.truncate(size or status.st_size)
        os.utime(copy / name, ns=(status.st_atime_ns, status.st_mtime_ns))
    result = cluster.run("get", "-r", "--verify", "/stored/.", copy)
    assert f'"/stored/./sparse": the copy differs at offset {20 * MIB}' in result.stderr
    assert describe_tree(copy) == describe_tree(tree)


@pytest.fixture(params=[signal.SIGKILL, signal.SIGINT], ids=["kill", "int"])
def run_interrupted(request, cluster, make_mock_prefix):
    """Return a function that stops a copy at an offset in MiB, and returns the signal.

    With `--verify`, it stops the verification instead.
    """

    def run_copy(offset, *arguments):
        macros = f"#define OFFSET_MIB {offset}\n#define SIGNAL_NUMBER {int(request.param)}"
        macros += f"\n#define VERIFIES {int('--verify' in arguments)}"
        prefix = make_mock_prefix(macros + INTERRUPT_SOURCE)
        command = [*prefix, LDFS_PROGRAM, *arguments, "-r", "--jobs", "1"]
        result = subprocess.run(
            command, env=cluster.environment, check=False, timeout=DEFAULT_TIMEOUT
        )
        assert result.returncode == (1 if request.param == signal.SIGINT else -signal.SIGKILL)
        return request.param

    return run_copy


def write_records(path, offsets, record):
    with path.open("r+b" if path.exists() else "wb") as file:
        for offset in offsets:
            os.pwrite(file.fileno(), record, offset * MIB)


@pytest.mark.parametrize("verb", ["put", "get"])
def test_interrupted_file_resumes_unless_it_has_changed(
    cluster, mounts, tmp_path, run_interrupted, verb
):
    directories = [(tmp_path / "local", tmp_path / "local"), (mounts[0], "")]
    (source, source_name), (target, target_name) = directories[:: 1 if verb == "put" else -1]
    (tmp_path / "local").mkdir()
    arguments = verb, f"{source_name}/file", f"{target_name}/file"
    offsets = (0, 100, 104, 200, 204, 208, 212, 216, 220)
    for is_changed in (False, True):
        write_records(source / "file", offsets, b"record")
        run_interrupted(200, *arguments)
        [partial] = list_temporary_files(target)
        write_records(partial, [0], b"marker")
        if is_changed:
            write_records(source / "file", [100], b"change")
        cluster.run(*arguments, "-r")
        assert list_temporary_files(target) == []
        expected = [b"record", b"change"] if is_changed else [b"marker", b"record"]
        with (target / "file").open("rb") as file:
            records = [os.pread(file.fileno(), 6, offset * MIB) for offset in offsets]
        assert records == expected + [b"record"] * 7
        (target / "file").unlink()


# N949: the repeated command took over a temporary file that the paused one still had open.
@pytest.mark.parametrize("verb", ["put", "get"])
def test_paused_copy_changes_no_file_that_a_repeated_one_has_finished(
    cluster, mounts, tmp_path, make_mock_prefix, verb
):
    directories = [(tmp_path / "local", tmp_path / "local"), (mounts[0], "")]
    (source, source_name), (target, target_name) = directories[:: 1 if verb == "put" else -1]
    (tmp_path / "local").mkdir()
    arguments = verb, "-r", f"{source_name}/file", f"{target_name}/file"
    write_records(source / "file", (0, 100, 104, 200), b"record")
    macros = f"#define OFFSET_MIB 200\n#define SIGNAL_NUMBER {int(signal.SIGSTOP)}"
    prefix = make_mock_prefix(f"{macros}\n#define VERIFIES 0{INTERRUPT_SOURCE}")
    command = [*prefix, LDFS_PROGRAM, *arguments, "--jobs", "1"]
    with subprocess.Popen(command, env=cluster.environment) as paused:
        try:
            wait_until(lambda: is_stopped(paused.pid), "the first command is paused")
            assert paused.poll() is None
            cluster.run(*arguments)
            write_records(target / "file", [200], b"change")
            wait_until(lambda: paused.send_signal(signal.SIGCONT) or paused.poll(), "it has failed")
        finally:
            paused.kill()
    with (target / "file").open("rb") as file:
        records = [os.pread(file.fileno(), 6, offset * MIB) for offset in (0, 100, 104, 200)]
    assert records == [b"record"] * 3 + [b"change"]


@pytest.mark.xfail(reason="N991: the late write is a change", strict=False, raises=AssertionError)
def test_paused_put_keeps_the_time_of_a_file_that_a_repeated_one_has_finished(
    cluster, mounts, tmp_path, make_mock_prefix
):
    source, target = tmp_path / "file", mounts[0] / "file"
    write_records(source, (0, 100, 104), b"record")
    write_records(source, [200], b"paused")
    arguments = "put", "-r", source, "/file"
    command = [*make_mock_prefix(SEND_PAUSE_SOURCE), LDFS_PROGRAM, *arguments, "--jobs", "1"]
    with subprocess.Popen(command, env=cluster.environment) as paused:
        try:
            wait_until(lambda: is_stopped(paused.pid), "the first command is paused")
            cluster.run(*arguments)
            wait_until(lambda: paused.send_signal(signal.SIGCONT) or paused.poll(), "it has failed")
        finally:
            paused.kill()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: target.stat().st_mtime_ns != source.stat().st_mtime_ns, "a change", 5)
    assert target.stat().st_mtime_ns == source.stat().st_mtime_ns


def test_paused_get_resizes_no_file_that_it_was_about_to_resume(
    cluster, mounts, tmp_path, run_interrupted, make_mock_prefix
):
    arguments = "get", "/file", tmp_path / "file"
    write_records(mounts[0] / "file", (0, 100, 104, 200), b"record")
    run_interrupted(200, *arguments)
    command = [*make_mock_prefix(REOPEN_PAUSE_SOURCE), LDFS_PROGRAM, *arguments, "-r"]
    with subprocess.Popen(command, env=cluster.environment) as paused:
        try:
            wait_until(lambda: is_stopped(paused.pid), "the second command is paused")
            assert paused.poll() is None
            cluster.run(*arguments, "-r")
            write_records(tmp_path / "file", [201], b"appended")
            with (tmp_path / "file").open("rb") as file:
                paused.send_signal(signal.SIGCONT)
                paused.wait(DEFAULT_TIMEOUT)
                assert os.pread(file.fileno(), 8, 201 * MIB) == b"appended"
        finally:
            paused.kill()


@pytest.mark.parametrize("options", [(), ("--verify",)], ids=["copy", "verification"])
def test_interrupted_put_resumes(cluster, mounts, tmp_path, run_interrupted, options):
    source, stored = tmp_path / "source", mounts[0] / "stored"
    source.mkdir()
    for index in range(5):
        (source / f"{index:03}").write_bytes(bytes([index % 255 + 1]) * 47_008)
    write_records(source / "last", range(0, 40, 4), b"record")
    signal_number = run_interrupted(4, "put", f"{source}/.", "/stored", *options)
    assert (stored / "004").exists()
    assert len(list_temporary_files(stored)) == (signal_number == signal.SIGKILL)
    assert not (stored / "last").exists()
    os.truncate(source / "last", 10)
    inodes = {path: path.stat().st_ino for path in stored.glob("[0-9]*")}
    cluster.run("put", "-r", f"{source}/.", "/stored")
    assert describe_tree(stored) == describe_tree(source)
    assert {path: path.stat().st_ino for path in inodes} == inodes


def test_existing_directory_gets_the_copy(cluster, tree, tmp_path):
    cluster.run("mkdir", "/archive")
    for _ in range(2):
        cluster.run("put", "-r", tree, "/archive")
        assert cluster.run("ls", "/archive").stdout.split() == ["tree"]
    cluster.run("get", "-r", "/archive/tree/.", tmp_path / "copy")
    assert describe_tree(tmp_path / "copy") == describe_tree(tree)

    cluster.run("mkdir", "/other")
    cluster.run("put", "-", "/other/large", input="unrelated")
    for destination in ("/other", "/other/."):
        cluster.run("put", "-r", tree, destination)
        assert cluster.run("ls", "/other").stdout.split() == ["large", "tree"]
        assert cluster.run("get", "/other/large", "-").stdout == "unrelated"


def test_failed_entries_are_named_and_the_others_are_copied(cluster, tree, tmp_path):
    os.mkfifo(tree / "fifo")
    result = cluster.run("put", "-r", f"{tree}/.", "/stored", expected_status=1)
    assert f'"{tree}/./fifo": it is not a regular file' in result.stderr
    copy, outside = tmp_path / "copy", tmp_path / "outside"
    outside.mkdir()
    (copy / "large").mkdir(parents=True)
    (copy / "sub").symlink_to(outside)
    result = cluster.run("get", "-r", "/stored/.", copy, expected_status=1)
    assert "2 entries failed" in result.stderr
    assert list(outside.iterdir()) == []
    assert (copy / "sparse").read_bytes() == (tree / "sparse").read_bytes()
    assert "missing" in cluster.run("get", "-r", "/missing", copy, expected_status=1).stderr
    (tmp_path / "stdout").symlink_to("/proc/self/fd/1")
    cluster.run("get", "-r", "/stored/large", tmp_path / "stdout", expected_status=1)
    assert (tmp_path / "stdout").is_symlink()
    cluster.run("put", "--verify", tree / "large", "/", expected_status=2)
    cluster.run("put", "-r", "--jobs", 0, tree, "/", expected_status=2)


def test_failed_write_leaves_no_file(cluster, tree, tmp_path):
    cluster.run("put", "-r", f"{tree}/.", "/stored")
    arguments = "get", "-r", "/stored/.", tmp_path / "copy"
    command = ["prlimit", f"--fsize={MIB}", LDFS_PROGRAM, *arguments]
    assert subprocess.run(command, env=cluster.environment, check=False).returncode == 1
    assert not (tmp_path / "copy/large").exists()
    assert list_temporary_files(tmp_path / "copy") == []


def test_copy_into_itself_ends(cluster, mounts):
    (mounts[0] / "tree/sub").mkdir(parents=True)
    for _ in range(2):
        result = cluster.run(
            "put", "-r", f"{mounts[0]}/tree/.", "/tree/sub/copy", expected_status=1
        )
        assert "into itself" in result.stderr
        assert list((mounts[0] / "tree/sub/copy").rglob("*")) == [mounts[0] / "tree/sub/copy/sub"]


def test_progress_is_shown_on_a_terminal(cluster, tree):
    controller, terminal = pty.openpty()
    cluster.pause("manager-0")
    command = [LDFS_PROGRAM, "put", "-r", f"{tree}/.", "/stored"]
    with subprocess.Popen(command, env=cluster.environment, stderr=terminal) as process:
        os.close(terminal)
        text = os.read(controller, 4096)
        cluster.resume("manager-0")
        assert process.wait(DEFAULT_TIMEOUT) == 0
    os.close(controller)
    assert b"put: 0 of 0 entries" in text


def test_rsync_tar_and_cp_keep_times_after_the_reports_of_their_writes(mounts, tree, tmp_path):
    commands = {
        "rsync": 'rsync -aHAXS "$0/" "$1"',
        "tar": 'mkdir "$1" && tar -C "$0" --acls --xattrs -cS . '
        '| tar -C "$1" --acls --xattrs --warning=none -xp',
        "cp": 'cp -a "$0" "$1"',
    }
    for name, command in commands.items():
        subprocess.run(["sh", "-c", command, tree, mounts[0] / name], check=True)
    marker = mounts[0] / "marker"
    with marker.open("wb", buffering=0) as file:
        for _ in range(2):  # All shards have reported by the second update.
            os.utime(marker, (1, 1))
            file.write(b"x")
            wait_until(lambda: marker.stat().st_mtime > 1, "the servers have reported the write")
    for name, command in commands.items():
        subprocess.run(["sh", "-c", command, mounts[1] / name, tmp_path / name], check=True)
        assert describe_tree(tmp_path / name) == describe_tree(tree), name
