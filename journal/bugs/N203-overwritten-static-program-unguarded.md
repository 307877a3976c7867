# N203: A static flang program with the inode of an earlier C program deleted its file

Found by an independent test of the fix of N167. After `cp` had overwritten a static C program that had had a failed call, the new program got no `SIGBUS` for a timed-out `OPEN`.

- **Cause.** The mount cached the runtime of the last program by its device and inode alone.
- **Fix.** The key also has the size and the ctime, which change with any write or reuse of the inode.
- **Rejected.** Without the cache, one thread would read the program once for each failed call of each rank.
- **Cost.** None.
- **Test.** `test_overwritten_static_program_is_examined_again` in tests/system/test_library_failures.py.
