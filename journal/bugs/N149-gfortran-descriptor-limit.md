# N149: A gfortran OPEN at the descriptor limit ended the program

Found by an independent test of the fix of N144, which had caused it. The program handled the error with `IOSTAT=`.

- **Cause.** `EMFILE` and `ENFILE` counted as failures of the mount.
- **Fix.** gfortran's `open` returns them. flang's still ends the program, because its runtime would delete the file.
- **Test.** `test_gfortran_open_reports_the_descriptor_limit` in tests/system/test_library_failures.py.
