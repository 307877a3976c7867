# The allocator of the client archive

## Problem

A manager from the archive crashed in jemalloc's `free()` within 50 ms of its start.

conda-forge's jemalloc, 5.3.0 and 5.3.1, exports `aligned_alloc` as `__aligned_alloc`. So that one function came from glibc, while `free` came from jemalloc.
Boost.Asio uses it for coroutine frames, so every daemon with a metrics endpoint could crash. A mount calls neither Asio nor the two functions of
libfuse that use it, and the libraries do not load jemalloc. But any command could have crashed in a library that the host adds, such as an NSS module.

## Options

| Option | Result |
|---|---|
| jemalloc 5.3.1 | Has the same symbols. |
| `BOOST_ASIO_DISABLE_STD_ALIGNED_ALLOC` | Not built. It covers one caller. |
| An archive without jemalloc | Not built. It would differ in speed from the measured package. |
| **`ldfs` defines `aligned_alloc` with `memalign`** | Chosen. It covers all callers, with any allocator. |

The archive's test compares the exported functions with glibc's, and runs a cluster.
