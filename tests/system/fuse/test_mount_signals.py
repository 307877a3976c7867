"""Signals to a program whose call on a mount waits for paused servers."""

import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness.build import LDFS_PROGRAM
from harness.process import DEFAULT_TIMEOUT, wait_until

# libc is called directly, because Python would repeat a call after EINTR.
PROGRAM_SOURCE = """
import ctypes, os, signal, sys
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGTERM, lambda *arguments: None)
descriptor = os.open(sys.argv[1], os.O_RDWR)
function = getattr(ctypes.CDLL(None), sys.argv[2])
input("\\n")
assert function(descriptor, ctypes.create_string_buffer(100), 100) == 100
"""


@pytest.fixture
def blocked_processes(cluster, start_mount):
    """Processes in a read, a write and a write through the preload library."""
    path = start_mount(cluster.config_path, "--timeout=600s").path / "file"
    path.write_bytes(b"x" * 100)
    command = [sys.executable, "-c", PROGRAM_SOURCE, path]
    commands = [
        [*command, "read"],
        [*command, "write"],
        [LDFS_PROGRAM, "run", "--", *command, "write"],
    ]
    processes = [
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        for command in commands
    ]
    assert [process.stdout.readline() for process in processes] == [b"\n"] * len(commands)
    cluster.pause("manager-0", *cluster.get_node_names("server"))
    for process in processes:
        process.stdin.write(b"\n")

    def is_in_call(process):
        return Path(f"/proc/{process.pid}/syscall").read_text().split()[3:4] == [hex(100)]

    wait_until(lambda: all(map(is_in_call, processes[:2])), "the calls have started")
    yield processes
    for process in processes:
        process.kill()
        process.communicate()


@pytest.mark.parametrize(
    "signal_names", [["SIGINT"], ["SIGKILL"], ["SIGTERM", "SIGKILL"]], ids="-".join
)
def test_signal_ends_blocked_program(blocked_processes, signal_names):
    for name in signal_names:
        time.sleep(0.2)  # The kernel reports only the first signal, so the mount must see it alone.
        for process in blocked_processes:
            process.send_signal(signal.Signals[name])
    for process in blocked_processes:
        assert process.wait(DEFAULT_TIMEOUT) == -signal.Signals[signal_names[-1]]


def test_handled_sigterm_does_not_fail_call(cluster, blocked_processes):
    for process in blocked_processes:
        process.terminate()
    with pytest.raises(subprocess.TimeoutExpired):
        blocked_processes[0].wait(2)
    cluster.resume(*cluster.get_node_names("server"), "manager-0")
    assert [process.wait(DEFAULT_TIMEOUT) for process in blocked_processes] == [0, 0, 0]
