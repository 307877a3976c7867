# K22: MPI libraries that ldfs cannot serve are refused (a limit)

Recorded with an earlier release.

- **Symptom.** Under `ldfs run`, an MPI library with neither MPICH's nor Open MPI's ABI ends with a message at its first open on a mount. Without `ldfs run`, ROMIO aborts on
  strided writes, atomic mode and shared file pointers. Neither changes any data.
- **Cause.** `src/mpiio` is built for two ABIs, and the mount refuses the byte-range locks that ROMIO needs.
- **Why it is open.** Passing the file to the unknown library would replace a clear error with the lost writes of K11, and under range locks ROMIO would rewrite the bytes of writers
  that take none. An error cannot be returned, because the ABI defines the error classes and the null handle. A third build would be a new feature.
- **Test.** Since 0.5.0, the mount [refuses a rank without `ldfs run`](../mpi-ranks-without-preload.md). Debian has no MPI with a third ABI, so `test_unknown_mpi_library_is_refused_only_on_a_mount` checks only the refusal.
