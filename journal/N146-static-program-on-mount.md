# N146: A static C program on the mount got SIGBUS for a timed-out lookup

Found by an independent test of the fix of N51, which had caused it.

- **Cause.** The mount read the program through the unavailable cluster, and an unreadable program counts as Fortran.
- **Fix.** Failed lookups of a program that is on a mount, or cannot be examined, only return their error.
- **Cost.** `INQUIRE` is unguarded in a fully static Fortran program that is stored on a mount (K12).
- **Test.** `test_failed_lookup_returns_to_a_static_c_program_on_the_mount` in tests/system/test_library_failures.py.
