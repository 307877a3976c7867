# N204: A static flang program unlinked its file after a failed `OPEN(STATUS='REPLACE')`

Found by an independent test of the fix of N167, with the servers paused.

- **Cause.** The kernel sends `O_TRUNC` as a truncate without a handle, and only a truncate with a handle called the guard.
- **Fix.** Both do.
- **Failed attempt.** Calling the guard after a success too crashed the mount, because the reply frees the request. The test now includes a successful `OPEN`.
- **Cost.** `IOSTAT=` does not catch this error.
- **Test.** `test_failed_truncate_ends_a_static_flang_program` in tests/system/test_library_failures.py.
