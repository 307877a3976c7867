"""A failed write of a program with a Fortran runtime disables no log and no other program."""

import pytest

from harness.mount_scripts import start_script
from harness.process import DEFAULT_TIMEOUT


@pytest.mark.parametrize("is_log", [True, False], ids=["log", "data_file"])
def test_failed_write_restricts_only_fortran_data_files(cluster, start_mount, is_log):
    source = """
        import subprocess

        ctypes.CDLL("libgfortran.so.5")  # As numpy does.
        descriptor, is_log = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), sys.argv[2] == "True"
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
    path = start_mount(cluster.config_path, "--timeout=5s").path / "file"
    with start_script([], source, path, is_log) as script:
        cluster.pause(*cluster.get_node_names("server"))
        script.resume()
        script.wait_until_paused()
        cluster.resume(*cluster.get_node_names("server"))
        cluster.wait_until_health()
        script.resume()
        assert script.wait(DEFAULT_TIMEOUT) == 0
    assert path.read_bytes().endswith(b"last\n")
