# N247: a virtual dataset with a locked source reads as fill values (open)

Found by an independent check of the fix of N220. Release 0.3.0 has it too.

- **Symptom.** A process had a source file open for writing, and it and its mount were killed. 3 s later, `H5Dread` on another mount succeeded with only fill values, also under `ldfs run`. After 24 s the values were right.
- **Cause.** A dead mount's `flock` lasts until its lease ends. HDF5's `flock(LOCK_SH | LOCK_NB)` of the source fails with `EAGAIN`, and HDF5 takes a source that it cannot open for an absent one. A live holder has the same effect.
- **Rejected (by reasoning).** Ending the program on each `EAGAIN`: `H5Fopen` of a locked file must return its error, and programs retry it. Ending the lock earlier: its holder may only be cut off.
- **Not tried.** Ending the program only when HDF5 opens a source. That needs wrappers of `H5Dread` and the other functions that open sources, and would miss a static HDF5. Or the manager could delay `EAGAIN` until the holder's lease is renewed or ends, which would make nonblocking locks wait.
- **Avoidance.** After the crash of a writer's node, wait for each source with `flock --shared SOURCE true`.
- **Test.** `test_locked_source_of_a_virtual_dataset_does_not_read_as_fill_values` is expected to fail.
