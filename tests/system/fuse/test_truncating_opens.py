"""Truncates by path beside another node's rename of the file (N880)."""

import contextlib
import os
import signal
from pathlib import Path

import pytest

from harness.mount import IN_PID_NAMESPACE
from harness.mount_scripts import run_script, start_script
from harness.process import DEFAULT_TIMEOUT, is_stopped, wait_until

CALLS = {
    "create": "os.open('step/file', os.O_WRONLY | os.O_CREAT | os.O_TRUNC)",
    "open": "assert get_error_number(os.open, 'step/file', os.O_RDWR | os.O_TRUNC) == errno.ENOENT",
    "truncate": "assert get_error_number(os.truncate, 'step/file', 1) == errno.ENOENT",
}


def run_call_during_rename(
    cluster, start_mount, call_source, source, mount_prefix=(), is_replaced=False
):
    """Renames `source` after the lookups of `call_source`, and before its truncate.

    A write holds the inode's lock during a page fault on a paused mount.
    With `is_replaced`, the caller's kernel has cached an earlier file under the name.
    Returns the caller's exit code and the path of the other mount.
    """
    writer_source = """
        with open(sys.argv[2], "rb") as file:
            mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)
        descriptor = os.open(sys.argv[1], os.O_WRONLY)
        wait_for_test()
        os.write(descriptor, mapping)
        wait_for_test()
    """
    caller_source = f"os.chdir(sys.argv[1]); wait_for_test(); {call_source}"
    local = start_mount(cluster.config_path, prefix=mount_prefix)
    remote = start_mount(cluster.config_path)
    (remote.path / "step/child").mkdir(parents=True)
    (remote.path / "step/link").symlink_to("file")
    (remote.path / "latest").symlink_to(local.path / "step")
    for name in ("step/file", "buffer"):
        (remote.path / name).write_bytes(b"content")
    written_name = "new" if is_replaced else "step/file"
    if is_replaced:
        (local.path / "step/file").stat()
        (remote.path / written_name).write_bytes(b"content")
    with (
        contextlib.ExitStack() as cleanup,
        start_script(
            [], writer_source, local.path / written_name, remote.path / "buffer"
        ) as writer,
        start_script([], caller_source, local.path) as caller,
    ):
        if mount_prefix:
            cleanup.callback(local.kill)  # `unshare` ignores SIGTERM.
        if is_replaced:
            (remote.path / written_name).rename(remote.path / "step/file")
        remote.process.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: is_stopped(remote.process.pid), "the mount is stopped")
            writer.resume_until_blocked()
            caller.resume()
            status = Path(f"/proc/{caller.pid}/status")
            wait_until(lambda: "disk sleep" in status.read_text(), "the call waits for the lock")
            cluster.run("mv", source, "/renamed")
        finally:
            remote.process.send_signal(signal.SIGCONT)
        writer.wait_until_paused()
        return caller.wait(DEFAULT_TIMEOUT), remote.path


@pytest.mark.parametrize(
    ("call", "source"), [*((call, "/step/file") for call in CALLS), ("open", "/step")]
)
def test_truncate_by_path_keeps_a_file_that_is_renamed_after_the_lookup(
    cluster, start_mount, call, source
):
    exit_code, root = run_call_during_rename(cluster, start_mount, CALLS[call], source)
    new_name = "renamed/file" if source == "/step" else "renamed"
    assert (root / new_name).read_bytes() == b"content"
    assert exit_code == 0
    assert (root / "step/file").exists() == (call == "create")


@pytest.mark.parametrize(
    ("path", "source", "new_name"),
    [
        ("step/child/../file", "/step", "renamed/file"),
        ("step/link", "/step", "renamed/file"),
        ("latest/file", "/latest", "step/file"),
    ],
)
def test_truncate_keeps_a_file_whose_path_is_renamed_before_a_link_or_parent_component(
    cluster, start_mount, path, source, new_name
):
    call_source = f"assert get_error_number(os.truncate, {path!r}, 1) == errno.ENOENT"
    exit_code, root = run_call_during_rename(cluster, start_mount, call_source, source)
    assert (root / new_name).read_bytes() == b"content"
    assert exit_code == 0


def test_truncate_keeps_a_replaced_file_whose_directory_is_renamed(cluster, start_mount):
    exit_code, root = run_call_during_rename(
        cluster, start_mount, CALLS["truncate"], "/step", is_replaced=True
    )
    assert (root / "renamed/file").read_bytes() == b"content"
    assert exit_code == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create a pid namespace")
@pytest.mark.xfail(
    reason="N880: the lookups of all such callers have thread id 0",
    strict=False,
    raises=AssertionError,
)
def test_truncate_from_another_pid_namespace_keeps_a_file_whose_directory_is_renamed(
    cluster, start_mount
):
    _, root = run_call_during_rename(
        cluster, start_mount, CALLS["truncate"], "/step", IN_PID_NAMESPACE
    )
    assert (root / "renamed/file").read_bytes() == b"content"


def test_truncating_open_succeeds_after_the_rename_of_an_earlier_path(mounts):
    # These calls send only lookups, which the mount cannot tell from those of the next call.
    source = """
        os.chdir(sys.argv[1])
        os.mkdir("step")
        os.symlink("step", "latest")
        with open("step/file", "wb") as file:
            file.write(b"content")
        directory = os.open("latest", os.O_PATH | os.O_DIRECTORY)
        wait_for_test()
        os.open("file", os.O_WRONLY | os.O_TRUNC, dir_fd=directory)
    """
    with start_script([], source, mounts[0]) as script:
        (mounts[1] / "latest").unlink()
        (mounts[1] / "step").rename(mounts[1] / "renamed")
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0
    assert (mounts[1] / "renamed/file").read_bytes() == b""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
def test_truncate_through_proc_needs_no_access_to_the_earlier_path(mounts):
    source = """
        os.mkdir(f"{sys.argv[1]}/private", 0o700)
        path = f"{sys.argv[1]}/private/log"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"content")
        os.chown(path, 1234, 1234)
        os.setuid(1234)
        libc.prctl(4, 1)  # PR_SET_DUMPABLE, which permits the use of /proc/self/fd.
        os.open(f"/proc/self/fd/{descriptor}", os.O_WRONLY | os.O_TRUNC)
    """
    run_script([], source, mounts[0])
    assert (mounts[1] / "private/log").read_bytes() == b""
