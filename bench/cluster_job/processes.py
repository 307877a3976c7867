"""Named background processes, which outlive the script and which a later run of it can end."""

import contextlib
import fcntl
import os
import signal
import subprocess
import time
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import IO

# In seconds.
EXIT_TIMEOUT = 20


class ProcessTable:
    """A process holds a lock on its pid file, so a stale file never names another process."""

    def __init__(self, pid_directory: Path, log_directory: Path) -> None:
        self.environment: dict[str, str] = {}  # Added to that of each new process.
        self._pid_directory = pid_directory
        self._log_directory = log_directory
        self._own_pid_file: IO[str] | None = None

    def get_log_path(self, name: str) -> Path:
        return self._log_directory / f"{name}.log"

    def get_pid(self, name: str) -> int | None:
        """Return None unless the process is running."""
        with self._open_pid_file(name) as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                file.seek(0)
                return int(file.read())
        return None

    def replace_process(self, name: str) -> None:
        """End the process `name`, and give this process its name."""
        if pid := self.get_pid(name):
            os.kill(pid, signal.SIGKILL)
        self._own_pid_file = self._lock_pid_file(name)
        print(os.getpid(), file=self._own_pid_file, flush=True)

    def start_process(
        self,
        name: str,
        arguments: Iterable[object],
        *,
        environment: Mapping[str, str] | None = None,
        has_pipes: bool = False,
    ) -> subprocess.Popen[str]:
        """End an earlier process of this name first. The output goes to pipes or to the log."""
        self.kill_processes(name)
        with self._lock_pid_file(name) as pid_file, self.get_log_path(name).open("a") as log:
            output: int | IO[str] = subprocess.PIPE if has_pipes else log
            process = subprocess.Popen(
                list(map(str, arguments)),
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                text=True,
                env={**os.environ, **self.environment, **(environment or {})},
                pass_fds=[pid_file.fileno()],
                start_new_session=True,
            )
            print(process.pid, file=pid_file)
        return process

    def kill_processes(self, *names: str) -> None:
        """Send SIGKILL to the processes and their children, and wait until they have exited."""
        for name in names:
            if pid := self.get_pid(name):
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(pid, signal.SIGKILL)
        for name in names:
            self.wait_for_exit(name, EXIT_TIMEOUT)

    def wait_for_exit(self, name: str, timeout: float) -> None:
        deadline = time.monotonic() + timeout
        while self.get_pid(name):
            if time.monotonic() > deadline:
                raise TimeoutError(f"process {name} has not exited after {timeout:.0f} s")
            time.sleep(0.05)

    def read_last_log_line(self, name: str) -> str:
        return self.get_log_path(name).read_text(errors="replace").strip().rpartition("\n")[2]

    def _open_pid_file(self, name: str) -> IO[str]:
        return (self._pid_directory / f"{name}.pid").open("a+")

    def _lock_pid_file(self, name: str) -> IO[str]:
        file = self._open_pid_file(name)
        fcntl.flock(file, fcntl.LOCK_EX)
        file.truncate(0)
        return file
