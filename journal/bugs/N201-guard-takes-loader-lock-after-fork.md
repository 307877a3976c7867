# N201: A failed open() deadlocked a forked child under `ldfs run`

Found by an independent test of the fix of N148; the fix of N144 had caused it. One thread polled a local FIFO, another forked, and 12 of 20 children hung in their own failed `open`.

- **Cause.** The guards searched the caller's constants inside `dl_iterate_phdr`, whose lock `fork` does not reset.
- **Fix.** The library records the program's segments at startup, and finds a shared library with `_dl_find_object`. Neither takes a lock.
  Before glibc 2.35, a forked child uses `dladdr1`, whose lock `fork` resets. If patchelf has moved the program headers, it gets them from `dlinfo`.
- **Rejected.** A lock of our own in `pthread_atfork` could deadlock with an allocator's handlers. Walking the loader's list without its lock races with `dlclose`.
- **Moved headers before glibc 2.36.** No other call returns them there, so the child reads them from the private part of the library's `link_map`. It finds their offset in the program's own `link_map`, whose headers it knows. Newer releases never reach that code.
  The test's case `old_glibc_moved_headers` ran on glibc 2.36 only.
- **Test.** `test_failed_open_after_fork_needs_no_loader_lock` in tests/system/test_library_failures.py. It imitates an old glibc by hiding `_dl_find_object` and failing `dlinfo`.
