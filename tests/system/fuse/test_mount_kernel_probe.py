"""The mount depends on the kernel's behaviour, and not on its release string."""

import ctypes
import os
import struct

from harness.mount import wait_until_size_is_raised

AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_SIZE = 0x1000, 0x4000, 0x200


def read_cached_size(descriptor):
    status = ctypes.create_string_buffer(256)
    flags = AT_EMPTY_PATH | AT_STATX_DONT_SYNC
    assert ctypes.CDLL(None).statx(descriptor, b"", flags, STATX_SIZE, status) == 0
    return struct.unpack_from("Q", status, 40)[0]


def test_old_release_string_disables_no_protection(cluster, start_mount):
    mount = start_mount(cluster.config_path, prefix=["setarch", "--uname-2.6"])
    path = mount.path / "file"
    path.write_bytes(b"data")
    with path.open("r+b") as file:
        wait_until_size_is_raised(file.fileno())
        for _ in range(20):
            assert os.fstat(file.fileno()).st_size == 4
            # The kernel has discarded that reply, so an append is still unambiguous.
            assert read_cached_size(file.fileno()) >= 1 << 62
    assert mount.read_log() == ""
