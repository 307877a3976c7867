"""sendfile from a mapped file ends while a timer sends a handled signal."""

import os
import subprocess
import sys

import pytest

from harness.mount import WITHOUT_TRACING
from harness.mpi import LDFS_RUN
from harness.process import DEFAULT_TIMEOUT

# The interval of the timer is shorter than a read from a server. Python repeats a call after EINTR.
COPY_PROGRAM = """
import errno, mmap, os, signal, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(descriptor, 0, access=mmap.ACCESS_COPY)
mapping[0]
if sys.argv[3] != "still_mapped":
    mapping.close()
os.fsync(descriptor)
os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
signal.signal(signal.SIGALRM, lambda *arguments: None)
signal.setitimer(signal.ITIMER_REAL, float(sys.argv[2]), float(sys.argv[2]))
try:
    assert os.sendfile(os.memfd_create("copy"), descriptor, 0, 47_000) > 0
except OSError as error:
    assert error.errno == errno.EINVAL
signal.setitimer(signal.ITIMER_REAL, 0)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can drop a capability of a mount")
@pytest.mark.parametrize(
    "case",
    [
        "untraceable",
        pytest.param(
            "still_mapped",
            marks=pytest.mark.xfail(
                reason="N200: each retry after EINTR reads the pages again",
                raises=subprocess.TimeoutExpired,
                strict=False,  # It depends on the kernel.
            ),
        ),
        "untraceable_preload",
        "traceable",
        "no_timer",
        "local_file",
    ],
)
def test_sendfile_ends_during_timer_signals(cluster, start_mount, tmp_path, case):
    mount = start_mount(cluster.config_path, prefix=() if case == "traceable" else WITHOUT_TRACING)
    path = (tmp_path if case == "local_file" else mount.path) / "file"
    path.write_bytes(b"x" * (1 << 20))
    interval = "0" if case == "no_timer" else "0.0001"
    prefix = LDFS_RUN if case == "untraceable_preload" else []
    command = [*prefix, sys.executable, "-c", COPY_PROGRAM, path, interval, case]
    subprocess.run(command, check=True, timeout=5 if case == "still_mapped" else DEFAULT_TIMEOUT)
