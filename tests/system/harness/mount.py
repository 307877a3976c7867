"""FUSE mounts of a cluster. Each mount stands for one compute node."""

import os
import platform
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness.build import BUILD_DIRECTORY, LDFS_PROGRAM, REPOSITORY_ROOT
from harness.process import DEFAULT_TIMEOUT, wait_until

APPLICATION_DIRECTORY = REPOSITORY_ROOT / "tests/applications"
KERNEL_VERSION = tuple(map(int, re.findall(r"\d+", platform.release())[:2]))
# For a mount that may not trace the other processes of root, since they have more capabilities.
WITHOUT_TRACING = ("setpriv", "--bounding-set=-sys_ptrace")
IN_PID_NAMESPACE = ("unshare", "--pid", "--kill-child")  # All callers then have thread id 0.
RWF_NOAPPEND = 0x20


def has_rwf_noappend() -> bool:
    with os.fdopen(os.memfd_create("probe"), "wb") as file:
        try:
            return os.pwritev(file.fileno(), [b"x"], 0, RWF_NOAPPEND) == 1
        except OSError:
            return False


def is_mounted(path: Path) -> bool:
    return f" {path} " in Path("/proc/self/mounts").read_text()


def is_size_raised(descriptor: int) -> bool:
    """Return whether the kernel's cached size of the file is the mount's sentinel."""
    command = ["stat", "-Lc%s", "--cached=always", f"/proc/{os.getpid()}/fd/{descriptor}"]
    return int(subprocess.check_output(command)) >= 1 << 62


def wait_until_size_is_raised(descriptor: int) -> None:
    wait_until(lambda: is_size_raised(descriptor), "the size is the sentinel")


def build_application(name: str, mpi: str = "mpich") -> Path:
    """Build the program `name` of tests/applications against `mpi`, and return its path."""
    output_directory = BUILD_DIRECTORY / "applications" / mpi
    make = ["make", "-sC", APPLICATION_DIRECTORY, f"BUILD_DIRECTORY={output_directory}"]
    command = ["flock", APPLICATION_DIRECTORY, *make, f"MPI={mpi}", output_directory / name]
    subprocess.run(list(map(str, command)), check=True)
    return output_directory / name


class Mount:
    """An `ldfs mount --foreground` process that serves the new directory `path`."""

    def __init__(
        self, config_path: Path, path: Path, *options: str, prefix: Sequence[str] = ()
    ) -> None:
        self.path = path
        self.log_path = path.with_suffix(".log")
        path.mkdir()
        command = [str(LDFS_PROGRAM), "mount", str(path), "--foreground", f"--config={config_path}"]
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(
                [*prefix, *command, *options],
                stdout=log,
                stderr=log,
            )
        wait_until(lambda: is_mounted(path) or self.process.poll() is not None, "it is mounted")
        assert self.process.poll() is None, self.read_log()

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def find_deadlock_timeouts(self) -> list[str]:
        """Return the log lines of the waits that only a timeout has ended."""
        return [line for line in self.read_log().splitlines() if "possibly in a deadlock" in line]

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        subprocess.run(["fusermount3", "-uz", self.path], check=True)

    def unmount(self) -> None:
        """End the process with SIGTERM, unless kill() has ended it, and check its exit status."""
        if self.process.returncode is None:
            self.process.terminate()
            exit_status = self.process.wait(DEFAULT_TIMEOUT)
            if is_mounted(self.path):
                subprocess.run(["fusermount3", "-uz", self.path], check=True)
            assert exit_status == 0, self.read_log()
