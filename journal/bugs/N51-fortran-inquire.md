# N51: INQUIRE denied an existing file

**Found by** an independent test of the connectors. While no manager answered, `INQUIRE(EXIST=)` gave false with `IOSTAT=0`, so a model would start cold.

**Cause.** gfortran and flang take any failure of `access` or `stat` for an absent file. The guard covered only calls on descriptors.

**Fix.** A runtime's `access` or `stat` on a mount ends the program, unless its error describes the path, as `ENOENT` and `EACCES` do. `EINTR` and `ESTALE` need no fault, so the call is repeated first.

**Cost.** With a static runtime, such a failure in the executable's C code ends it too (K21). A fully static program gets `SIGBUS` from the mount for such a failure, also in `OPEN`; a dead mount cannot send that (K12).

**Test.** `test_library_hides_no_failure`, cases `*-exist-*` and `*-size-*`; `test_fortran_inquire_repeats_an_interrupted_lookup`.
