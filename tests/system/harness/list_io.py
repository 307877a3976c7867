"""ctypes wrappers of the two list calls: that of the preload library, and ldfs_run_list."""

import array
import ctypes
import functools
import itertools
import os
from collections.abc import Sequence
from ctypes import c_int, c_size_t, c_ssize_t, c_uint64, c_void_p

from harness.build import LIBRARY_DIRECTORY
from harness.client import Client, File, load_library

# The offset and the length of each range.
Ranges = Sequence[tuple[int, int]]


class ListOperation(ctypes.Structure):
    _fields_ = (
        ("file", c_void_p),
        ("operation", c_int),
        ("buffer", c_void_p),
        ("length", c_size_t),
        ("offset", c_uint64),
        ("result", c_ssize_t),
    )


@functools.cache
def load_preload_library() -> ctypes.CDLL:
    library = ctypes.CDLL(str(LIBRARY_DIRECTORY / "libldfs_preload.so"), use_errno=True)
    function = library.ldfs_preload_transfer_list
    function.restype = c_ssize_t
    function.argtypes = (c_int, c_int, c_void_p, c_size_t, c_void_p, c_size_t)
    return library


def get_address(memory: bytearray) -> int:
    return ctypes.addressof((ctypes.c_char * len(memory)).from_buffer(memory))


def transfer_list(descriptor: int, ranges: Ranges, memory: bytearray, *, is_write: bool) -> int:
    """Call ldfs_preload_transfer_list, with vectors whose boundaries differ from the ranges'."""
    vector_size = 1009
    table = array.array("Q", itertools.chain.from_iterable(ranges))
    vectors = array.array("Q")
    address = get_address(memory)
    for position in range(0, len(memory), vector_size):
        vectors.extend((address + position, min(vector_size, len(memory) - position)))
    result: int = load_preload_library().ldfs_preload_transfer_list(
        descriptor,
        is_write,
        table.buffer_info()[0],
        len(ranges),
        vectors.buffer_info()[0],
        len(vectors) // 2,
    )
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def run_list(
    client: Client, file: File, ranges: Ranges, memory: bytearray, *, is_write: bool
) -> list[int]:
    """Call ldfs_run_list on consecutive parts of `memory`, and return each operation's result."""
    addresses = itertools.accumulate((length for _, length in ranges), initial=get_address(memory))
    operations = (ListOperation * len(ranges))()
    for index, ((offset, length), address) in enumerate(zip(ranges, addresses, strict=False)):
        operations[index] = ListOperation(file.handle, 1 + is_write, address, length, offset)
    load_library().ldfs_run_list(client.handle, operations, c_size_t(len(ranges)))
    return [operation.result for operation in operations]
