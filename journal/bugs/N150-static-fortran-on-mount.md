# N150: A static flang program on the mount deleted its file after a timed-out OPEN

Found by an independent test of the fix of N146, which had caused it. A static gfortran program's `INQUIRE` also missed an existing file.

- **Cause.** That fix sent no signal to any program on a mount, because an outage makes it unreadable.
- **Fix.** The mount searches a static program for a Fortran runtime when it is opened for execution, and keeps the result while it runs. Every other unreadable program counts as Fortran again.
- **Rejected.** Searching the process's memory: an evicted page needs the cluster too.
- **Cost.** Each execution from a mount reads 4 KiB more. A static program's read-only segments are read once, unless it is already running.
- **Test.** `test_failed_lookup_ends_a_static_fortran_program_on_the_mount` in tests/system/test_library_failures.py.
