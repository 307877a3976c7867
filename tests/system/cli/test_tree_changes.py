"""`ldfs put -r` and `get -r` of trees that change, during a copy and between copies."""

import os
import random
import re
import signal
import subprocess

import pytest

from harness.build import LDFS_PROGRAM
from harness.metrics import count_manager_requests
from harness.process import DEFAULT_TIMEOUT, is_stopped, wait_until

MIB = 1 << 20
# Stops the process before its first access to the data of a local file.
PAUSE_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <unistd.h>
static atomic_flag has_paused;
static void pause_once(void) {
  if (!atomic_flag_test_and_set(&has_paused)) raise(SIGSTOP);
}
off_t lseek(int file, off_t offset, int whence) {
  if (whence == SEEK_DATA) pause_once();
  return ((typeof(&lseek))dlsym(RTLD_NEXT, "lseek"))(file, offset, whence);
}
ssize_t pread(int file, void* data, size_t size, off_t offset) {
  pause_once();
  return ((typeof(&pread))dlsym(RTLD_NEXT, "pread"))(file, data, size, offset);
}
ssize_t pwrite(int file, const void* data, size_t size, off_t offset) {
  pause_once();
  return ((typeof(&pwrite))dlsym(RTLD_NEXT, "pwrite"))(file, data, size, offset);
}
"""
FAILED_STAT_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <sys/stat.h>
int fstatat(int directory, const char* name, struct stat* status, int flags) {
  if (strcmp(name, "failing") == 0) return errno = ENOTCONN, -1;
  return ((typeof(&fstatat))dlsym(RTLD_NEXT, "fstatat"))(directory, name, status, flags);
}
"""


def write_tree(root, files):
    """All entries get one modification time, as in a tree from `git archive`."""
    for name, contents in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(contents)
    for path in (root, *root.rglob("*")):
        os.utime(path, (1, 1))


def read_tree(root):
    paths = (path for path in root.rglob("*") if path.is_file())
    return {str(path.relative_to(root)): path.read_bytes() for path in paths}


@pytest.fixture
def start_paused_copy(cluster, make_mock_prefix, request):
    """Return a function that starts a copy, and returns it stopped before its first local I/O."""

    def start_copy(*arguments):
        prefix = make_mock_prefix(PAUSE_SOURCE)
        command = [*prefix, LDFS_PROGRAM, *arguments, "-r", "--jobs=1"]
        process = subprocess.Popen(command, env=cluster.environment)
        request.addfinalizer(process.wait)
        request.addfinalizer(process.kill)
        wait_until(lambda: is_stopped(process.pid), "the copy has paused")
        return process

    return start_copy


def finish_copy(process):
    process.send_signal(signal.SIGCONT)
    return process.wait(DEFAULT_TIMEOUT)


@pytest.mark.parametrize("verb", ["put", "get"])
def test_destination_depends_only_on_the_arguments(cluster, mounts, tmp_path, verb):
    (tmp_path / "local").mkdir()
    roots = [(tmp_path / "local", tmp_path / "local"), (mounts[0], "")]
    (source, source_name), (target, target_name) = roots[:: 1 if verb == "put" else -1]
    files = {"namelist": b"input", "restart": b"result", "run/namelist": b"nested"}
    write_tree(source / "run", files)
    expected = {}
    for source_path, target_path, copy_path in [
        ("run", "first", "first/run"),
        ("run/", "second/", "second/run"),
        ("run", "third/.", "third/run"),
        ("run/.", "fourth", "fourth"),
        ("run", "run", "run"),
    ]:
        expected |= {f"{copy_path}/{name}": contents for name, contents in files.items()}
        for _ in range(2):
            cluster.run(verb, "-r", f"{source_name}/{source_path}", f"{target_name}/{target_path}")
            assert read_tree(target) == expected

    write_tree(source / "other", {"namelist": b"input", "restart": b"other result"})
    cluster.run(verb, "-r", f"{source_name}/other", f"{target_name}/fourth")
    expected |= {"fourth/other/namelist": b"input", "fourth/other/restart": b"other result"}
    assert read_tree(target) == expected


@pytest.mark.parametrize("size", [47_008, 5 * MIB])
@pytest.mark.parametrize("new_contents", ["empty", "rewritten"])
def test_source_that_changes_gets_no_copy(cluster, tmp_path, start_paused_copy, size, new_contents):
    write_tree(tmp_path / "run", {"state": b"x" * size})
    process = start_paused_copy("put", tmp_path / "run", "/run")
    (tmp_path / "run/state").write_bytes(b"" if new_contents == "empty" else b"y" * size)
    assert finish_copy(process) == 1
    assert cluster.run("ls", "/run").stdout == ""


def test_download_outlasts_the_replacement_of_its_source(cluster, tmp_path, start_paused_copy):
    contents = "x" * (5 * MIB)
    for name in ("/state", "/marker"):
        cluster.run("put", "-", name, input=contents)
    process = start_paused_copy("get", "/state", tmp_path / "copy")
    cluster.run("put", "-", "/state", input="next")
    cluster.run("rm", "/marker")

    def count_live_bytes():
        return sum(server["live_bytes"] for server in cluster.get_status()["servers"])

    wait_until(lambda: count_live_bytes() < 3 * len(contents), "the later removal has freed space")
    assert finish_copy(process) == 0
    assert (tmp_path / "copy").read_text() == contents


def test_hard_link_keeps_its_bytes_if_its_other_name_is_replaced(
    cluster, tmp_path, start_paused_copy
):
    source = tmp_path / "run"
    write_tree(source, {"history": b"first entry", "restart": b"step 100"})
    os.link(source / "restart", source / "step-100")
    process = start_paused_copy("put", source, "/run")
    (source / "restart").unlink()
    (source / "restart").write_bytes(b"step 200")
    assert finish_copy(process) == 0
    assert cluster.run("get", "/run/step-100", "-").stdout == "step 100"


@pytest.mark.parametrize("verb", ["put", "get"])
def test_copy_of_a_replaced_file_has_its_attributes(mounts, tmp_path, start_paused_copy, verb):
    paths = [(tmp_path / "state", tmp_path / "state"), (mounts[0] / "state", "/state")]
    (source, source_name), (target, target_name) = paths[:: 1 if verb == "put" else -1]

    def replace_source(step):
        source.unlink(missing_ok=True)
        source.write_bytes(step)
        os.setxattr(source, "user.step", step)

    replace_source(b"100")
    process = start_paused_copy(verb, source_name, target_name)
    replace_source(b"200")
    assert finish_copy(process) == 0
    assert (target.read_bytes(), os.getxattr(target, "user.step")) == (b"100", b"100")


def test_copies_from_two_hosts_share_a_directory(cluster, tmp_path, start_paused_copy):
    """Both sources have one device and inode number, as on equal nodes."""
    write_tree(tmp_path / "run", {"rank-0": b"0"})
    process = start_paused_copy("put", tmp_path / "run", "/run")
    (tmp_path / "run/rank-0").unlink()
    write_tree(tmp_path / "run", {"rank-1": b"1"})
    script = 'hostname other-node && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--uts", "sh", "-c", script, "sh"]
    command = [*prefix, LDFS_PROGRAM, "put", "-r", tmp_path / "run", "/run"]
    subprocess.run(command, env=cluster.environment, check=True, timeout=DEFAULT_TIMEOUT)
    assert finish_copy(process) == 0
    assert cluster.run("ls", "/run").stdout.split() == ["rank-0", "rank-1"]


def test_directory_that_appears_during_the_copy_is_used(cluster, tmp_path, start_paused_copy):
    write_tree(tmp_path / "run", {"first": b"first", "output/state": b"state"})
    process = start_paused_copy("put", tmp_path / "run", "/run")
    cluster.run("mkdir", "/run/output")
    assert finish_copy(process) == 0
    assert cluster.run("get", "/run/output/state", "-").stdout == "state"


def test_interrupted_download_cleans_up_in_an_outage(cluster, tmp_path, start_paused_copy):
    cluster.run("put", "-", "/state", input="x" * (5 * MIB))
    (tmp_path / "archive").mkdir()
    process = start_paused_copy("get", "/state", tmp_path / "archive")
    servers = cluster.get_node_names("server")
    cluster.pause(*servers)
    process.send_signal(signal.SIGCONT)
    [temporary] = (tmp_path / "archive").iterdir()
    wait_until(lambda: temporary.stat().st_blocks * 512 >= 4 * MIB, "the first part is written")
    process.terminate()
    exit_status = process.wait(DEFAULT_TIMEOUT)
    cluster.resume(*servers)
    assert (exit_status, read_tree(tmp_path / "archive")) == (1, {})


def test_copy_removes_only_its_own_temporary_files(cluster, tmp_path, start_paused_copy):
    for name in ("first", "second"):
        cluster.run("mkdir", f"/{name}")
        cluster.run("put", "-", f"/{name}/{name}", input=name)
    archive = tmp_path / "archive"
    start_paused_copy("get", "/first/.", archive).kill()
    concurrent_process = start_paused_copy("get", "/second/.", archive)
    cluster.run("rm", "/first/first")
    cluster.run("get", "-r", "/first/.", archive)
    assert finish_copy(concurrent_process) == 0
    assert read_tree(archive) == {"second": b"second"}


def test_entry_without_a_status_fails_alone(cluster, tmp_path, make_mock_prefix):
    write_tree(tmp_path / "run", {"failing": b"", "state": b"state"})
    prefix = make_mock_prefix(FAILED_STAT_SOURCE)
    command = [*prefix, LDFS_PROGRAM, "put", "-r", tmp_path / "run", "/"]
    result = subprocess.run(command, env=cluster.environment, capture_output=True, check=False)
    assert (result.returncode, b"run/failing" in result.stderr) == (1, True)
    assert cluster.run("get", "/run/state", "-").stdout == "state"


@pytest.mark.parametrize("arguments", [["-r", "/run"], ["-r", "/run/state"], ["/run/state"]])
def test_download_syncs_each_changed_directory(cluster, tmp_path, arguments):
    write_tree(tmp_path / "run", {"state": b"state", "output/log": b"log"})
    cluster.run("put", "-r", tmp_path / "run", "/")
    (tmp_path / "local").mkdir()
    tracer = ["strace", "-fyo", tmp_path / "trace", "-e", "trace=fsync,/^(rename|mkdir)"]
    command = [*tracer, LDFS_PROGRAM, "get", *arguments, tmp_path / "local/copy"]
    subprocess.run(command, env=cluster.environment, check=True, timeout=DEFAULT_TIMEOUT)
    lines = (tmp_path / "trace").read_text().splitlines()
    for path in (tmp_path / "local").rglob("*"):
        creation = rf'(rename|mkdir).*["/]{path.name}"'
        [index] = [index for index, line in enumerate(lines) if re.search(creation, line)]
        assert any("fsync(" in line and f"<{path.parent}>" in line for line in lines[index:]), path


def test_download_syncs_a_file_that_it_skips(cluster, tmp_path):
    write_tree(tmp_path / "run", {"state": b"state"})
    cluster.run("put", "-r", tmp_path / "run", "/")
    tracer = ["strace", "-fyo", tmp_path / "trace", "-e", "trace=fsync"]
    command = [*tracer, LDFS_PROGRAM, "get", "-r", "/run", tmp_path]
    subprocess.run(command, env=cluster.environment, check=True, timeout=DEFAULT_TIMEOUT)
    assert f"<{tmp_path}/run/state>" in (tmp_path / "trace").read_text()


# N948: concurrent jobs refused each other's renames, so a name took 66 requests instead of 7.
def test_copy_of_many_links_to_one_file_repeats_no_renames(cluster, tmp_path):
    link_count = 200
    source = tmp_path / "run"
    write_tree(source, {"0": b"data"})
    for index in range(1, link_count):
        os.link(source / "0", source / str(index))
    initial_count = count_manager_requests(cluster)
    cluster.run("put", "-r", source, "/run")
    assert count_manager_requests(cluster) - initial_count < 25 * link_count
    cluster.run("get", "-r", "/run/.", tmp_path / "copy")
    assert (tmp_path / "copy/0").stat().st_nlink == link_count

    # Each name of the stored file is now replaced by a file of its own.
    for path in list(source.iterdir()):
        path.unlink()
        path.write_bytes(b"separate")
    initial_count = count_manager_requests(cluster)
    cluster.run("put", "-r", source, "/run")
    assert count_manager_requests(cluster) - initial_count < 25 * link_count
    assert cluster.run("get", "/run/7", "-").stdout == "separate"


def test_repeated_copy_separates_former_links(cluster, tmp_path):
    source = tmp_path / "run"
    write_tree(source, {"first": b"data"})
    (source / "first").chmod(0o644)
    os.link(source / "first", source / "second")
    cluster.run("put", "-r", source, "/run")
    (source / "first").unlink()
    write_tree(source, {"first": b"data"})
    (source / "first").chmod(0o600)
    cluster.run("put", "-r", source, "/run")
    modes = [cluster.run_json("stat", f"/run/{name}")["mode"] for name in ("first", "second")]
    assert modes == ["0600", "0644"]


@pytest.mark.parametrize("is_symbolic", [False, True], ids=["file", "symbolic_link"])
@pytest.mark.parametrize("verb", ["put", "get"])
def test_repeated_copy_follows_exchanged_links(cluster, mounts, tmp_path, verb, is_symbolic):
    paths = [(tmp_path / "run", tmp_path / "run"), (mounts[0] / "run", "/run")]
    (source, source_name), (target, target_name) = paths[:: 1 if verb == "put" else -1]
    source.mkdir()
    for pairs in (["ab", "cd"], ["ac", "bd"]):
        for path in source.iterdir():
            path.unlink()
        for first, second in pairs:
            path = source / first
            path.symlink_to("data") if is_symbolic else path.write_text("data")
            os.utime(path, (1, 1), follow_symlinks=False)
            os.link(path, source / second, follow_symlinks=False)
        cluster.run(verb, "-r", source_name, target_name)
        inodes = {path.name: path.lstat().st_ino for path in target.iterdir()}
        assert all(inodes[first] == inodes[second] for first, second in pairs)
        assert len(set(inodes.values())) == 2


@pytest.mark.parametrize("change", ["none", "mode", "attribute"])
def test_repeated_copy_changes_no_link_outside_of_it(cluster, mounts, tmp_path, change):
    source, target, snapshot = tmp_path / "run/state", mounts[0] / "run/state", mounts[0] / "old"
    write_tree(source.parent, {"state": b"data"})
    source.chmod(0o644)
    cluster.run("put", "-r", source.parent, "/run")
    os.link(target, snapshot)
    os.link(source, tmp_path / "old")  # The link counts are then equal.
    if change == "mode":
        source.chmod(0o600)
    elif change == "attribute":
        os.setxattr(source, "user.step", b"2")
    cluster.run("put", "-r", source.parent, "/run")
    assert target.stat().st_mode == source.stat().st_mode
    assert os.listxattr(target) == os.listxattr(source)
    assert (snapshot.stat().st_mode & 0o777, os.listxattr(snapshot)) == (0o644, [])
    assert target.samefile(snapshot) == (change == "none")


@pytest.mark.parametrize("seed", [1, 2])
def test_random_changes_and_interrupted_copies_match_a_model(
    cluster, tmp_path, start_paused_copy, seed
):
    generator = random.Random(seed)
    names = ["state", "namelist", "run-1/state", "output/1", "output/2"]
    expected = {}
    for step in range(8):
        run = generator.choice(["run-1", "run-2"])
        source = tmp_path / run
        for name in generator.sample(names, 2):
            (source / name).unlink(missing_ok=True)
        for name in generator.sample(names, 2):
            contents = generator.randbytes(generator.choice([1, 47_008, 4 * MIB + 1]))
            (source / name).parent.mkdir(parents=True, exist_ok=True)
            (source / name).write_bytes(contents)
            os.utime(source / name, (step, step))
            expected[f"{run}/{name}"] = contents
        server = generator.choice(cluster.get_node_names("server"))
        for arguments in (("put", source, "/runs"), ("get", f"/runs/{run}", tmp_path / "archive")):
            process = start_paused_copy(*arguments)
            fault = generator.choice(["kill_copy", "kill_server"])
            if fault == "kill_copy":
                process.kill()
                cluster.run(*arguments, "-r")
            else:
                cluster.kill(server)
                assert finish_copy(process) == 0
                cluster.start(server)
                cluster.wait_until_health()
        assert read_tree(tmp_path / "archive") == expected
