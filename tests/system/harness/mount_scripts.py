"""Python scripts that run on mounts in a process of their own."""

import contextlib
import re
import subprocess
import sys
import textwrap
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.process import DEFAULT_TIMEOUT, wait_until

PRELUDE = """
import ctypes, errno, fcntl, mmap, os, resource, signal, struct, sys, threading
libc = ctypes.CDLL(None, use_errno=True)  # Unlike the os module, it repeats no call.
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

def get_error_number(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno

def wait_for_test():
    input("\\n")

"""


def make_command(prefix: Sequence[str], source: str, arguments: Sequence[object]) -> list[str]:
    return [*prefix, sys.executable, "-uc", PRELUDE + textwrap.dedent(source), *map(str, arguments)]


def run_script(prefix: Sequence[str], source: str, *arguments: object) -> None:
    subprocess.run(make_command(prefix, source, arguments), check=True, timeout=DEFAULT_TIMEOUT)


class Script(subprocess.Popen[bytes]):
    def wait_until_paused(self) -> None:
        """Wait until the script calls wait_for_test()."""
        assert self.stdout is not None
        assert self.stdout.readline() == b"\n"

    def resume(self) -> None:
        assert self.stdin is not None
        self.stdin.write(b"\n")

    def count_blocked_threads(self) -> int:
        paths = Path(f"/proc/{self.pid}/task").glob("*/wchan")
        return sum(bool(re.search("request_wait|fuse", path.read_text())) for path in paths)

    def resume_until_blocked(self, thread_count: int = 1) -> None:
        self.resume()
        wait_until(lambda: self.count_blocked_threads() >= thread_count, "the calls are blocked")


@contextlib.contextmanager
def start_script(prefix: Sequence[str], source: str, *arguments: object) -> Iterator[Script]:
    """Yield the script once it has called wait_for_test(), and kill it afterwards."""
    command = make_command(prefix, source, arguments)
    script = Script(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    try:
        script.wait_until_paused()
        yield script
    finally:
        script.kill()
