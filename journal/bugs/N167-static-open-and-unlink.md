# N167: A fully static Fortran program got no signal for a failed create, open or unlink

Found by an independent review of the fix of N144. With the servers down, a static flang program continued after a timed-out `OPEN` of a new file, after which its runtime unlinks the path.
An independent test of the clients then lost a restart file this way, because under a file size limit the open of an existing file needs the servers too.

- **Cause.** The mount's guard covered only the requests of `access` and `stat`. A lookup can succeed while the request after it fails.
- **Fix.** It also covers OPEN, CREATE, UNLINK and READLINK, with the preload library's list of errors that describe the path. A descriptor limit ends only a flang program (N149).
- **Cost.** `IOSTAT=` does not catch these errors. `ESTALE` stays unguarded, because the kernel answers it with a second attempt, and so does `EINTR`.
- **Test.** `test_failed_open_or_create_ends_a_static_flang_program` and `test_failed_call_on_a_link_ends_a_static_fortran_program` in tests/system/test_library_failures.py.
