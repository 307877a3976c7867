# N280: with standard input closed, gfortran had no guard

Found by an independent test of the clients and connectors, also in 0.3.0. A failed `WRITE` was hidden, another record was overwritten, and the exit status was 0.

- **Cause.** The guard required `FD_CLOEXEC`, to spare the C code beside a static runtime (K21). If `open` returns 0 to 2, gfortran continues with a `dup`, which lacks that flag.
- **Fix.** The flag is not required of a shared runtime, nor while a standard descriptor is closed, nor once an `open` with `O_CLOEXEC` has returned one.
- **First attempt.** It lacked the last condition. An independent check found a static runtime unguarded once other code had filled the closed descriptor.
- **Cost.** With a static runtime and a closed standard descriptor, K21 covers all of the program's files, also after that descriptor is reused.
- **Limit (K13).** That still holds for a static runtime's scratch files on a mount, which come from `mkostemp`.
- **Test.** `test_gfortran_is_guarded_with_closed_standard_input` in tests/system/libraries/test_library_failures.py. An expected failure of `test_scratch_file_of_gfortran_is_guarded_with_closed_standard_input` shows the limit.
