"""Fixtures that mount clusters; a pytest plugin."""

import itertools
import os
import subprocess
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.mount import Mount


@pytest.fixture
def start_mount(request: pytest.FixtureRequest, tmp_path: Path) -> Callable[..., Mount]:
    """Return a function that takes a client configuration's path and options of `ldfs mount`."""
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("/dev/fuse is not accessible")
    indexes = itertools.count()

    def start(config_path: Path, *options: str, prefix: Sequence[str] = ()) -> Mount:
        mount = Mount(config_path, tmp_path / f"mount-{next(indexes)}", *options, prefix=prefix)
        request.addfinalizer(mount.unmount)
        return mount

    return start


@pytest.fixture
def mounts(cluster: Cluster, start_mount: Callable[..., Mount]) -> list[Path]:
    """Two mount points of `cluster`. A single mount hides the effects of the kernel's caches."""
    return [start_mount(cluster.config_path).path for _ in range(2)]


@pytest.fixture
def descriptors(mounts: list[Path]) -> Iterator[tuple[int, int]]:
    """Descriptors of one empty file on two mounts. A write to one outdates the other's size."""
    with (mounts[0] / "file").open("w+b") as local, (mounts[1] / "file").open("r+b") as remote:
        yield local.fileno(), remote.fileno()


@pytest.fixture
def make_mock_prefix(tmp_path: Path) -> Callable[[str], list[str]]:
    """Return a function that takes C source, and returns a command prefix that preloads it."""
    indexes = itertools.count()

    def make(source: str) -> list[str]:
        library = tmp_path / f"mock-{next(indexes)}.so"
        command = ["clang-19", "-shared", "-fPIC", "-xc", "-o", str(library), "-"]
        subprocess.run(command, input=source, text=True, check=True)
        return ["env", f"LD_PRELOAD={library}"]

    return make


@pytest.fixture
def without_fanotify(make_mock_prefix: Callable[[str], list[str]]) -> list[str]:
    """A prefix that makes a mount by root behave as one without CAP_SYS_ADMIN."""
    return make_mock_prefix("int fanotify_init(unsigned flags, unsigned mode) { return -1; }")


@pytest.fixture
def under_yama(make_mock_prefix: Callable[[str], list[str]]) -> list[str]:
    """A prefix that hides a thread's system call from a mount, but not its other files in /proc."""
    return make_mock_prefix("""
        #include <string.h>
        int openat(int, const char*, int, ...);
        int open(const char* path, int flags, int mode) {
          return openat(-100, strstr(path, "/syscall") ? "" : path, flags, mode);
        }
    """)


@pytest.fixture
def mock_ring_probe(make_mock_prefix: Callable[[str], list[str]]) -> Callable[..., list[str]]:
    """Return a function that returns a prefix which sets the result of the io_uring probe."""

    def make(*, has_fault: bool) -> list[str]:
        return make_mock_prefix(f"""
            #include <sys/syscall.h>
            long syscall(long, ...);
            long lseek(int descriptor, long offset, int whence) {{
              if (offset == 0 && whence == 1) return {0 if has_fault else 1};
              return syscall(SYS_lseek, descriptor, offset, whence);
            }}
            long lseek64(int, long, int) __attribute__((alias("lseek")));
        """)

    return make
