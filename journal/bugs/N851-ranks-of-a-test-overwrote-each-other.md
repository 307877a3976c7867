# N851: the ranks of a test overwrote each other

**Found by.** `test_failures_and_renames[repetition_of_failed_read-openmpi5]`, in one run of the whole suite on a loaded machine. The last write of rank 1 got `EIO`, and its mount logged that a younger write had been stored.

**Cause.** A fault of the test. Each rank wrote its number to offset 0, without a barrier or a lock. A write that is delayed by over 10 ms can then be [overtaken](../../docs/guarantees.md#overlapping-writes), and must fail.

**Fix.** Each rank writes to its own offset. Rank 0, whose read has failed, makes the same write as before, and every write must still succeed.

**Test.** With pauses of 10 to 80 ms of the mounts and the servers, the case failed at that write in 11 of 12 runs before the fix, and in 0 of 12 after it. Pausing only the mounts failed 0 of 15 runs, because a call starts when its mount receives it.

**Elsewhere.** The other `MPI_File_write` calls at explicit offsets or individual pointers in `tests/applications/mpiio_*.c` that must succeed are disjoint, write equal bytes, or have one writer.
