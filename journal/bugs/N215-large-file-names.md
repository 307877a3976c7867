# N215: functions named `*64` bypassed later wrappers

Found by reading the code, in an independent check of the library guards.

**Symptom.** A library after `libldfs_preload.so` that wrapped `fstat64`, `mmap64` or `pwrite64` got none of those calls, also on other file systems.

**Cause.** Each was an alias of the function without the suffix, and called that name's next definition.

**Fix.** Each read, write, `ftruncate`, `fstat`, `sendfile` and `mmap` function calls the next definition of its own name.

**Cost.** None.

**Test.** `test_later_wrapper_gets_the_functions_with_large_file_names`.
