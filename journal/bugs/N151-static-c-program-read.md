# N151: A static C program on the mount got SIGBUS for a timed-out read

Found by an independent test of the fix of N146. 0.3.0 has it too.

- **Cause.** The mount read the program through the unavailable cluster, and an unreadable program counts as Fortran.
- **Fix.** That of N150. For a program on another mount than the file, the mount that examined it returns the result as the extended attribute `system.ldfs_fortran_runtime`, which needs no cluster.
- **Cost.** A static program that no mount has examined, and that cannot be read, still counts as Fortran. The opposite default loses data (N150).
- **Test.** `test_failed_call_returns_to_a_static_c_program_on_the_mount` in tests/system/test_library_failures.py.
