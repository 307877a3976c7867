"""Another job's small writes: 4 KiB into one stripe after the other, until SIGTERM.

Usage: python3 -m cluster_job.probe START_TIME PATH [LIBRARY]. With LIBRARY it uses the C API and
$LDFS_CONFIG, and otherwise system calls. It prints the latencies in seconds as a JSON list.
"""

import ctypes
import itertools
import json
import os
import signal
import sys
import time
from collections.abc import Callable

BLOCK = os.urandom(4096)
STRIPE_SIZE = 1 << 20
PAUSE_SECONDS = 0.02
OPEN_FLAGS = os.O_WRONLY | os.O_CREAT


def open_file(path: str, library_path: str | None) -> Callable[[int], int]:
    """Return a function that writes BLOCK at an offset."""
    if library_path is None:
        descriptor = os.open(path, OPEN_FLAGS)
        return lambda offset: os.pwrite(descriptor, BLOCK, offset)
    library = ctypes.CDLL(library_path)
    client, file = ctypes.c_void_p(), ctypes.c_void_p()
    result = library.ldfs_connect(None, ctypes.byref(client)) or library.ldfs_open(
        client, path.encode(), OPEN_FLAGS, 0o644, ctypes.byref(file)
    )
    if result < 0:
        raise OSError(-result, os.strerror(-result), path)
    return lambda offset: int(
        library.ldfs_pwrite(file, BLOCK, ctypes.c_size_t(len(BLOCK)), ctypes.c_uint64(offset))
    )


def run_probe(start_time: str, path: str, library_path: str | None = None) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    write_block = open_file(path, library_path)
    time.sleep(max(float(start_time) - time.time(), 0))
    latencies = []
    for offset in itertools.count(0, STRIPE_SIZE):
        call_time = time.monotonic()
        if (result := write_block(offset)) < 0:
            raise OSError(-result, os.strerror(-result), path)
        latencies.append(round(time.monotonic() - call_time, 5))
        if signal.sigtimedwait([signal.SIGTERM], PAUSE_SECONDS):
            break
    print(json.dumps(latencies))


if __name__ == "__main__":
    run_probe(*sys.argv[1:])
