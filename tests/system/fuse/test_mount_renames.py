"""Renames of files and directories that another node renames too."""

import contextlib
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.mount import WITHOUT_TRACING
from harness.mount_scripts import run_script, start_script
from harness.process import DEFAULT_TIMEOUT, wait_until


@pytest.fixture(params=[(), WITHOUT_TRACING], ids=["traceable", "untraceable"])
def mount_paths(request, cluster, start_mount):
    if request.param and os.geteuid() != 0:
        pytest.skip("only root can start a mount with fewer capabilities")
    return [start_mount(cluster.config_path, prefix=request.param).path for _ in range(2)]


def test_only_one_of_two_equal_renames_succeeds(mount_paths):
    def claim_entries(root):
        for index in range(60):
            # The second rename starts with a name that the last lookup may have just missed.
            for source, target in (("queued", "claimed"), ("claimed", "done")):
                barrier.wait()
                try:
                    (root / f"{source}-{index}").rename(root / f"{target}-{index}")
                    yield 1
                except FileNotFoundError:
                    yield 0
                except OSError:
                    barrier.abort()
                    raise

    for index in range(60):
        # Both kernels have cached half of the first targets.
        for name in ["queued", "claimed"] if index % 4 > 1 else ["queued"]:
            path = mount_paths[0] / f"{name}-{index}"
            (path.mkdir if index % 2 else path.touch)()
            (mount_paths[1] / path.name).stat()
    barrier = threading.Barrier(2)
    with ThreadPoolExecutor(2) as executor:
        results = list(executor.map(list, map(claim_entries, mount_paths)))
    assert set(map(sum, zip(*results, strict=True))) == {1}


def test_entry_is_usable_just_after_a_remote_rename(mount_paths):
    local, remote = mount_paths
    (local / "old").write_bytes(b"data")
    for source, target in (("old", "new"), ("new", "old")):
        inode = (local / source).stat().st_ino
        (remote / source).rename(remote / target)
        assert (local / target).read_bytes() == b"data"
        assert (local / target).stat().st_ino == inode
    (local / "first").mkdir()
    (local / "first").stat()
    (remote / "first").rename(remote / "second")
    (local / "second/file").touch()
    assert (remote / "second/file").exists()


@pytest.mark.parametrize("is_target_cached", [False, True], ids=["new_name", "cached_name"])
def test_path_descriptor_is_usable_just_after_a_remote_rename(mount_paths, is_target_cached):
    source = """
        os.chdir(sys.argv[1])
        for name in ["new"] * (sys.argv[3] == "True") + ["old"]:
            os.mkdir(name)
        os.chdir("old")
        inode = os.stat(".").st_ino
        os.open("../old", os.O_PATH)
        os.rename(f"{sys.argv[2]}/old", f"{sys.argv[2]}/new")
        assert os.fstat(os.open("../new", os.O_PATH)).st_ino == inode
        assert os.getcwd() == f"{sys.argv[1]}/new"
    """
    run_script([], source, *mount_paths, is_target_cached)


@pytest.mark.sanitizer
def test_directory_that_another_node_has_moved_can_be_renamed(mounts):
    names = ["queued", "running", "done", "archived"]
    for name in [*names, "queued/job", "queued/job/output"]:
        (mounts[0] / name).mkdir()
    for index in range(3):
        root = mounts[(index + 1) % 2]
        (root / names[index] / "job").rename(root / names[index + 1] / "job")
    (mounts[0] / "archived/job/output").rename(mounts[0] / "archived/job/result")
    assert all((root / "archived/job/result").is_dir() for root in mounts)


@pytest.mark.xfail(reason="N40: the kernel resolves '..' without a request", strict=True)
def test_parent_follows_a_move_by_another_node(request, mounts):
    for name in ("first", "second", "first/work"):
        (mounts[0] / name).mkdir()
    descriptor = os.open(mounts[0] / "first/work", os.O_RDONLY)
    request.addfinalizer(lambda: os.close(descriptor))
    (mounts[1] / "first/work").rename(mounts[1] / "second/work")
    assert os.lstat("..", dir_fd=descriptor).st_ino == (mounts[1] / "second").stat().st_ino


@contextlib.contextmanager
def block_call(cluster, start_mount, directory, call):
    """Run `call` in the parent of `directory`, and make it wait for the lock of `directory`."""
    # A listing holds that lock while its buffer is paged in from a paused mount.
    lister_source = """
        with open(sys.argv[2], "rb") as file:
            mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)
        buffer = (ctypes.c_char * 4096).from_buffer(mapping)
        directory = os.open(sys.argv[1], os.O_RDONLY)
        wait_for_test()
        libc.getdents64(directory, buffer, 4096)
        wait_for_test()
    """
    caller_source = f"os.chdir(sys.argv[1]); wait_for_test(); {call}"
    slow = start_mount(cluster.config_path)
    (slow.path / "buffer").write_bytes(bytes(4096))
    with (
        start_script([], lister_source, directory, slow.path / "buffer") as lister,
        start_script([], caller_source, directory.parent) as caller,
    ):
        slow.process.send_signal(signal.SIGSTOP)
        try:
            lister.resume_until_blocked()
            caller.resume()
            status = Path(f"/proc/{caller.pid}/status")
            wait_until(lambda: "disk sleep" in status.read_text(), "the call waits for the lock")
            yield
        finally:
            slow.process.send_signal(signal.SIGCONT)
        assert caller.wait(DEFAULT_TIMEOUT) == 0


@pytest.mark.parametrize(
    "call", ["os.rmdir('name')", "os.rename('source', 'name')"], ids=["rmdir", "rename"]
)
def test_directory_that_is_moved_during_its_removal_stays_usable(
    request, cluster, start_mount, mounts, call
):
    local, remote = mounts
    for name in ("name", "source"):
        (local / name).mkdir()
    descriptor = os.open(local / "name", os.O_RDONLY)
    request.addfinalizer(lambda: os.close(descriptor))
    # The kernel locks a directory between its lookup and its removal.
    with block_call(cluster, start_mount, local / "name", call):
        (remote / "name").rename(remote / "moved")
        (remote / "name").mkdir()
    (local / "moved/file").touch()


@pytest.mark.xfail(reason="N135: the kernel cannot move its entry during any rename", strict=True)
def test_moved_directory_is_usable_during_an_unrelated_rename(cluster, start_mount, mounts):
    local, remote = mounts
    for name in ("queued", "queued/job", "done", "other", "other/source", "other/target"):
        (local / name).mkdir()
    (local / "other/source/file").touch()
    (remote / "queued/job").rename(remote / "done/job")
    call = "os.rename('source/file', 'target/file')"
    with block_call(cluster, start_mount, local / "other/target", call):
        (local / "done/job").stat()
