# N177: flang deleted a file after a timed-out seek in OPEN

Found by an independent test of the fix of N144. The servers were paused for between one and two timeouts during `OPEN(POSITION='APPEND')`, and the file was gone afterwards.

- **Cause.** flang 19 unlinks the path after any failed `OPEN`. Of the calls in that statement, only `lseek` had no guard.
- **Fix.** A Fortran runtime's failed `lseek(SEEK_END)` on a mount ends the program, or is repeated after `EINTR`.
- **Cost.** `IOSTAT=` does not catch that error.
- **Test.** `test_flang_keeps_its_file_after_a_failed_seek` in tests/system/test_library_failures.py.
