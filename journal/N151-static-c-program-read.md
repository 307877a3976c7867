# N151: A static C program on the mount got SIGBUS for a timed-out read

Found by an independent test of the fix of N146. 0.3.0 has it too.

- **Cause.** The mount read the program through the unavailable cluster, and an unreadable program counts as Fortran.
- **Fix.** That of N150.
- **Open.** A static program that is stored on another unavailable mount than the file still gets `SIGBUS`, for a lookup too. The opposite default loses data (N150).
- **Test.** `test_failed_call_returns_to_a_static_c_program_on_the_mount` in tests/system/test_library_failures.py. Its case with two mounts is expected to fail.
