# N146: A static C program on the mount got SIGBUS for a timed-out lookup

Found by an independent test of the fix of N51, which had caused it.

- **Cause.** The mount read the program through the unavailable cluster, and an unreadable program counts as Fortran.
- **Failed attempt.** Sending no signal for the lookups of any program on a mount lost data (N150).
- **Fix.** That of N150. N151 has the remaining case.
- **Test.** `test_failed_call_returns_to_a_static_c_program_on_the_mount` in tests/system/test_library_failures.py.
