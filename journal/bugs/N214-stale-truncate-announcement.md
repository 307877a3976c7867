# N214: a failed asynchronous write removed another node's data

Suspected by an independent test of the clients, and reproduced during this fix. Release 0.3.0 has the same guard.

**Symptom.** An untraceable program asked for the size of the attribute `security.capability`, and then submitted a write from an invalid buffer. The file lost a record that another node had written. For callers in other pid namespaces, any program's question was enough.

**Cause.** After such a failure, `fuse_direct_IO` truncates the file to its cached size. For an untraceable caller, only that question distinguishes `ftruncate`, which also asks it. All threads of other pid namespaces have id 0.

**Fix.** An unidentified truncate to a possible cached size removes no bytes, unless the caller's memory map shows neither an AIO context nor a ring. If the file is longer, the mount corrects the cached size and answers `EINTR`, so a program's repetition succeeds. `ldfs run` repeats the call itself.

**Cost.** Such an `ftruncate` takes a size query, and can give `EINTR` once after another node has extended the file.

**Test.** `test_getxattr_lets_no_failed_write_truncate`.

Release 0.5.0 replaces the guesses for untraceable callers by errors; see [the decision](../untraceable-callers.md).
