# N280: with standard input closed, gfortran had no guard

Found by an independent test of the clients and connectors, also in 0.3.0. A failed `WRITE` was hidden, another record was overwritten, and the exit status was 0.

- **Cause.** The guard required `FD_CLOEXEC`, to spare the C code beside a static runtime (K21). If `open` returns 0 to 2, gfortran continues with a `dup`, which lacks that flag.
- **Fix.** The flag is not required of a shared runtime, nor while a standard descriptor is closed.
- **Cost.** With a static runtime and a closed standard descriptor, K21 covers all of the program's files.
- **Open (K13).** A static runtime's unit is still unguarded if other code fills the closed descriptor after the `OPEN`. Its descriptor then looks like one of the program's C code. Guarding those too would end programs that handle their errors (K21).
- **Test.** `test_gfortran_is_guarded_with_closed_standard_input` in tests/system/test_library_failures.py. Its case `static_runtime-reused` is expected to fail.
