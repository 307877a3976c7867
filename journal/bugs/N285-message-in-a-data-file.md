# N285: a guard's message overwrote an HDF5 superblock

Found by an independent check of the library guards. The HDF5 guard caused it, so release 0.3.0 kept that file.

- **Symptom.** A program started with `2>&-` opened an HDF5 file for writing. After a failed read, the file began with `ldfs: `.
- **Cause.** The file got descriptor 2, to which the guards print before they end the program.
- **Fix.** They print nothing if descriptor 2 is a regular file other than at the start, and is read-write, has `FD_CLOEXEC` or was closed at the start. The MPI-IO backends' messages follow the same rule.
- **Rejected (by reasoning).** Opening `/dev/null` in its place: that changes every program, and misses a later close. Printing only to the initial file: a program that redirects its own log would end without a reason.
- **Cost.** Two system calls at the start. A log that the program itself has opened read-write gets no message; the exit status is still 1.
- **Limit.** If a program closes descriptor 2 itself and then opens a write-only file without `O_CLOEXEC`, that is its standard error, as for any library's message: a redirection makes the same calls. So is a file that it inherits there. The C API prints only for a failed assertion, as libc does.
- **Test.** `test_fatal_message_overwrites_no_data_file` in tests/system/test_library_failures.py, and `test_error_message_overwrites_no_data_file` in tests/system/test_mpi_io.py.

An independent check confirmed the cost: after `freopen` of standard error with mode `a+`, `w+` or `ae`, a guard ends the program without a message, unlike in 0.3.0. The fix stays, because the old bug destroyed data.

## 0.5.0

The rule now admits only what is known to be a log: a terminal, pipe or socket; the write-only file with which the program was started; or a write-only file with `O_APPEND` and without `FD_CLOEXEC` that replaces an open standard error.
The message is written with `RWF_APPEND`, so it overwrites no byte even then. Every other message goes to syslog, where the mount logs too, instead of being dropped.

**Not chosen: only descriptors with `O_APPEND`.** `./model 2>log` would then end with status 1 and an empty log. A write-only file that the parent passes as descriptor 2 is standard error by definition: the loader and libc write to it too.
