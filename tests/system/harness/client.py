"""A ctypes wrapper of the C API. A negative result raises OSError with that errno."""

import contextlib
import ctypes
import functools
import os
from ctypes import (
    POINTER,
    byref,
    c_char_p,
    c_int,
    c_size_t,
    c_ssize_t,
    c_uint32,
    c_uint64,
    c_void_p,
)
from pathlib import Path

from harness.build import LIBRARY_DIRECTORY

# The result type, then the argument types.
SIGNATURES: dict[str, tuple[type | None, ...]] = {
    "ldfs_connect": (c_int, c_char_p, POINTER(c_void_p)),
    "ldfs_disconnect": (None, c_void_p),
    "ldfs_set_timeout": (c_int, c_void_p, c_uint32),
    "ldfs_open": (c_int, c_void_p, c_char_p, c_int, c_uint32, POINTER(c_void_p)),
    "ldfs_pwrite": (c_ssize_t, c_void_p, c_void_p, c_size_t, c_uint64),
    "ldfs_pread": (c_ssize_t, c_void_p, c_void_p, c_size_t, c_uint64),
    "ldfs_ftruncate": (c_int, c_void_p, c_uint64),
    "ldfs_get_size": (c_int, c_void_p, POINTER(c_uint64)),
    "ldfs_seek_data": (c_int, c_void_p, c_uint64, POINTER(c_uint64)),
    "ldfs_seek_hole": (c_int, c_void_p, c_uint64, POINTER(c_uint64)),
    "ldfs_flock": (c_int, c_void_p, c_int),
    "ldfs_close": (c_int, c_void_p),
    "ldfs_unlink": (c_int, c_void_p, c_char_p),
    "ldfs_rename": (c_int, c_void_p, c_char_p, c_char_p),
}


@functools.cache
def load_library() -> ctypes.CDLL:
    library = ctypes.CDLL(str(LIBRARY_DIRECTORY / "libldfs.so"))
    for name, signature in SIGNATURES.items():
        function = getattr(library, name)
        function.restype = signature[0]
        function.argtypes = signature[1:]
    return library


def call_function(name: str, *arguments: object) -> int:
    """Call the C function `name`. One that is not in SIGNATURES needs ctypes `arguments`."""
    result: int = getattr(load_library(), name)(*arguments)
    if result < 0:
        raise OSError(-result, f"{name}: {os.strerror(-result)}")
    return result


class File:
    """An open file, and a context manager that closes it."""

    def __init__(self, handle: c_void_p) -> None:
        self.handle = handle

    def __enter__(self) -> "File":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def pwrite(self, data: bytes, offset: int) -> int:
        return call_function("ldfs_pwrite", self.handle, data, len(data), offset)

    def pread(self, length: int, offset: int) -> bytes:
        # Nonzero, so that a hole that the library leaves unfilled does not pass as zeros.
        buffer = ctypes.create_string_buffer(b"\x55" * length)
        return ctypes.string_at(
            buffer, call_function("ldfs_pread", self.handle, buffer, length, offset)
        )

    def truncate(self, size: int) -> None:
        call_function("ldfs_ftruncate", self.handle, size)

    def get_size(self) -> int:
        size = c_uint64()
        call_function("ldfs_get_size", self.handle, byref(size))
        return size.value

    def seek(self, offset: int, whence: int) -> int:
        result = c_uint64()
        name = {os.SEEK_DATA: "ldfs_seek_data", os.SEEK_HOLE: "ldfs_seek_hole"}[whence]
        call_function(name, self.handle, offset, byref(result))
        return result.value

    def flock(self, operation: int) -> None:
        call_function("ldfs_flock", self.handle, operation)

    def close(self) -> None:
        handle, self.handle = self.handle, c_void_p()
        if handle:
            call_function("ldfs_close", handle)


class Client:
    """A session, and a context manager that disconnects it."""

    def __init__(self, config_path: Path) -> None:
        self.handle = c_void_p()
        self._files: list[File] = []
        call_function("ldfs_connect", os.fsencode(config_path), byref(self.handle))

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.disconnect()

    def set_timeout(self, timeout_ms: int) -> None:
        call_function("ldfs_set_timeout", self.handle, timeout_ms)

    def open(self, path: str, flags: int = os.O_RDWR | os.O_CREAT, mode: int = 0o644) -> File:
        handle = c_void_p()
        call_function("ldfs_open", self.handle, os.fsencode(path), flags, mode, byref(handle))
        file = File(handle)
        self._files.append(file)
        return file

    def unlink(self, path: str) -> None:
        call_function("ldfs_unlink", self.handle, os.fsencode(path))

    def rename(self, old_path: str, new_path: str) -> None:
        call_function("ldfs_rename", self.handle, os.fsencode(old_path), os.fsencode(new_path))

    def disconnect(self) -> None:
        """Close the open files, ignoring their errors, and end the session."""
        while self._files:
            with contextlib.suppress(OSError):
                self._files.pop().close()
        handle, self.handle = self.handle, c_void_p()
        if handle:
            load_library().ldfs_disconnect(handle)
