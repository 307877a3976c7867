"""pthread_cancel in programs that use the C API or the preload library."""

import subprocess

from harness.build import LIBRARY_DIRECTORY, REPOSITORY_ROOT
from harness.mount import APPLICATION_DIRECTORY, build_application
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT


def test_cancellation_interrupts_no_call_of_the_c_api(cluster, tmp_path):
    program = tmp_path / "cancelled_client"
    flags = [f"-I{REPOSITORY_ROOT}/include", f"-L{LIBRARY_DIRECTORY}", "-lldfs", "-pthread"]
    command = ["cc", APPLICATION_DIRECTORY / "cancelled_client.c", "-o", program, *flags]
    subprocess.run([*command, f"-Wl,-rpath,{LIBRARY_DIRECTORY}"], check=True)
    subprocess.run([program, cluster.config_path], check=True, timeout=DEFAULT_TIMEOUT)


def test_preloaded_pwrite_is_a_cancellation_point(mounts):
    command = [*LDFS_RUN, build_application("shared_descriptor"), "cancel", mounts[0]]
    subprocess.run(command, check=True, timeout=DEFAULT_TIMEOUT)
