"""Truncates by path beside another node's rename of the file (N880)."""

import signal
from pathlib import Path

import pytest

from harness.mount_scripts import start_script
from harness.process import DEFAULT_TIMEOUT, wait_until

CALLS = {
    "create": "os.open('file', os.O_WRONLY | os.O_CREAT | os.O_TRUNC)",
    "open": "assert get_error_number(os.open, 'file', os.O_WRONLY | os.O_TRUNC) == errno.ENOENT",
    "truncate": "assert get_error_number(os.truncate, 'file', 1) == errno.ENOENT",
}


@pytest.mark.parametrize("call", CALLS)
def test_truncate_by_path_keeps_a_file_that_is_renamed_after_the_lookup(cluster, start_mount, call):
    """A write holds the inode's lock during a page fault on a paused mount."""
    writer_source = """
        with open(sys.argv[2], "rb") as file:
            mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE)
        descriptor = os.open(sys.argv[1], os.O_WRONLY)
        wait_for_test()
        os.write(descriptor, mapping)
        wait_for_test()
    """
    caller_source = f"os.chdir(sys.argv[1]); wait_for_test(); {CALLS[call]}"
    local, remote = (start_mount(cluster.config_path) for _ in range(2))
    for name in ("file", "buffer"):
        (remote.path / name).write_bytes(b"content")
    with (
        start_script([], writer_source, local.path / "file", remote.path / "buffer") as writer,
        start_script([], caller_source, local.path) as caller,
    ):
        remote.process.send_signal(signal.SIGSTOP)
        try:
            writer.resume_until_blocked()
            caller.resume()
            status = Path(f"/proc/{caller.pid}/status")
            wait_until(lambda: "disk sleep" in status.read_text(), "the call waits for the lock")
            cluster.run("mv", "/file", "/renamed")
        finally:
            remote.process.send_signal(signal.SIGCONT)
        writer.wait_until_paused()
        exit_code = caller.wait(DEFAULT_TIMEOUT)
    assert (remote.path / "renamed").read_bytes() == b"content"
    assert exit_code == 0
    assert (remote.path / "file").exists() == (call == "create")
