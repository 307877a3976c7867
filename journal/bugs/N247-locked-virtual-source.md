# N247: a virtual dataset with a locked source read as fill values (open for a static HDF5)

Found by an independent check of the fix of N220. Release 0.3.0 has it too.

- **Symptom.** A process had a source file open for writing, and it and its mount were killed. 3 s later, `H5Dread` on another mount succeeded with only fill values, also under `ldfs run`. After 24 s the values were right.
- **Cause.** A dead mount's `flock` lasts until its lease ends. HDF5's `flock(LOCK_SH | LOCK_NB)` of the source fails with `EAGAIN`, and HDF5 1.10.8 takes a source that it cannot open for an absent one.
  A live holder has the same effect, as have `EMFILE`, and `EINTR` from `flock` or `fstat`. With an unlimited mapping, `H5Dget_space` gives a wrong extent.
- **Fix.** After `EAGAIN`, the guard looks for `H5Dread*` or `H5Dget_space*` of the calling library on the stack. If it finds one, it repeats the lock for about 60 s, and then ends the program.
  A descriptor limit there ends it at once. `H5Fopen` returns both errors as before. Calls are repeated after `EINTR`. After a killed holder and mount, 5 of 5 reads gave the right values, in 18 s.
  HDF5 1.14.6 and 2.2.0 report the lock themselves. The guard recognizes that error message, and leaves their lock alone.
- **Failed attempt.** With a real descriptor limit, unlike an injected one, the guard's `fopen` of the mount table failed too and entered the guard again, until the stack overflowed. It now calls libc directly.
- **Rejected (by reasoning).** Ending the program at the first `EAGAIN`: a reader that follows a running writer meets brief locks. Ending the lock earlier: its holder may only be cut off.
  Wrappers of HDF5's functions: they would run in every healthy call, and must choose among several copies of HDF5 in a process.
- **Cost.** A program that accepted fill values for a source that stays locked is now ended. `HDF5_USE_FILE_LOCKING=FALSE` avoids the lock. A descriptor limit in `H5Dread` also ends a program that
  reads external raw data, and does so on any FUSE file system, because the mount table cannot be read then.
  An independent check found that with an unlimited mapping, a locked source outside the selection ends the program too. That stays, because `H5Dget_space` would otherwise give a short extent without an error. `test_locked_source_outside_the_selection_does_not_end_the_program` is expected to fail.
- **Open: a static HDF5 with that fault.** It exports no names, and its driver gets the same call for a source as for `H5Fopen`, whose error programs handle. Wait for each source with `flock --shared SOURCE true`.
- **Open: a source without permission.** HDF5 tries several paths for a source, and programs work whose first path is inaccessible. A guard cannot tell which attempt is the last. The error is the right answer of any file system.
- **Test.** In tests/system/test_repeated_calls.py: `test_locked_source_of_a_virtual_dataset_does_not_read_as_fill_values`, `test_source_that_stays_locked_ends_the_program_only_on_a_mount`,
  `test_hdf5_hides_no_descriptor_limit_or_interruption` and `test_virtual_dataset_gives_its_values_or_an_error_at_each_descriptor_limit`. `test_unguarded_failure_of_a_virtual_source_gives_an_error` is expected to fail.

**0.5.0.** Both open cases are errors that ldfs returns correctly and HDF5 drops, so they get no guard; see [the decision](../bypassed-libraries.md).
