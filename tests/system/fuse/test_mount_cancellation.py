"""Writes that a signal ends while their servers are paused."""

import signal

import pytest

from harness.mount_scripts import start_script
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT


@pytest.mark.parametrize("prefix", [[], LDFS_RUN], ids=["mount", "preload"])
@pytest.mark.parametrize(("flag", "error_name"), [("O_APPEND", "EIO"), ("O_SYNC", "EINTR")])
def test_cancelled_write_fails_fsync_and_only_an_append_is_unrepeatable(
    cluster, start_mount, prefix, flag, error_name
):
    source = f"""
        signal.signal(signal.SIGINT, lambda *arguments: None)
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.{flag})
        os.write(descriptor, b"first")
        wait_for_test()
        assert libc.pwrite(descriptor, b"second", 6, ctypes.c_long(5)) == -1
        assert ctypes.get_errno() == errno.{error_name}
        wait_for_test()
        assert get_error_number(os.fsync, descriptor) == errno.EIO
        assert get_error_number(os.close, descriptor) == errno.EIO
    """
    mount = start_mount(cluster.config_path, "--timeout=600s")
    with start_script(prefix, source, mount.path / "file") as script:
        cluster.pause(*cluster.get_node_names())
        script.resume_until_blocked()
        script.send_signal(signal.SIGINT)
        script.wait_until_paused()
        cluster.resume(*cluster.get_node_names())
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0


def test_signal_that_dumps_core_ends_a_call(cluster, start_mount):
    source = """
        descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
        wait_for_test()
        os.write(descriptor, b"data")
    """
    mount = start_mount(cluster.config_path, "--timeout=600s")
    with start_script([], source, mount.path / "file") as script:
        cluster.pause(*cluster.get_node_names("server"))
        script.resume_until_blocked()
        script.send_signal(signal.SIGXCPU)
        assert script.wait(DEFAULT_TIMEOUT) == -signal.SIGXCPU
