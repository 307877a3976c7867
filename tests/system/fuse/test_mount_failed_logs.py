"""A failed write of a program with a Fortran runtime disables no log and no other program."""

import os

import pytest

from harness.mount_scripts import start_script
from harness.process import DEFAULT_TIMEOUT


@pytest.mark.parametrize(
    "case", ["log", "log_of_another_namespace", "data_file", "equal_inode_in_another_cluster"]
)
def test_failed_write_restricts_only_fortran_data_files(cluster, start_cluster, start_mount, case):
    source = """
        import subprocess

        ctypes.CDLL("libgfortran.so.5")  # As numpy does.
        path, case, other_path = sys.argv[1:]
        descriptor, is_log = os.open(path, os.O_WRONLY | os.O_CREAT), case.startswith("log")
        if case == "log_of_another_namespace":
            CLONE_NEWNS = 0x20000
            assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        elif case == "equal_inode_in_another_cluster":
            os.dup2(os.open(other_path, os.O_WRONLY | os.O_CREAT), 2)
            assert os.fstat(2).st_ino == os.fstat(descriptor).st_ino
        os.write(descriptor, b"first\\n")
        wait_for_test()
        stdout = os.dup(1)
        if is_log:
            os.dup2(descriptor, 1)
        error_number = get_error_number(os.write, descriptor, b"x")
        os.write(stdout, b"\\n")
        input()
        assert error_number == errno.ETIMEDOUT
        assert get_error_number(os.write, descriptor, b"xx") == (None if is_log else errno.EIO)
        subprocess.run(["sh", "-c", "echo last"], stdout=descriptor, check=True)
        os._exit(0)
    """
    if case == "log_of_another_namespace" and os.geteuid() != 0:
        pytest.skip("only root can create a mount namespace")
    other_path = path = start_mount(cluster.config_path, "--timeout=5s").path / "file"
    if case == "equal_inode_in_another_cluster":
        other_path = start_mount(start_cluster(servers=1, replicas=1).config_path).path / "log"
    with start_script([], source, path, case, other_path) as script:
        cluster.pause(*cluster.get_node_names("server"))
        script.resume()
        script.wait_until_paused()
        cluster.resume(*cluster.get_node_names("server"))
        cluster.wait_until_health()
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0
    assert path.read_bytes().endswith(b"last\n")
