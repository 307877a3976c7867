# N141: flang reported a failed deletion as success

Found by an independent test of the library guards.

- **Cause.** `CLOSE(STATUS='DELETE')` ignores the result of `unlink`.
- **Fix.** The guard of N144 covers `unlink`.
- **Test.** `test_failed_open_or_unlink_ends_a_flang_program` in tests/system/test_library_failures.py.
