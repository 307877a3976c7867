# N92: A restore mixed two checkpoints

Found by an independent test of the clients and connectors.

- **Cause.** A rank whose grant was refused opened the path, which a rename had replaced.
- **Fix.** `MPI_File_open` repeats until all ranks have rank 0's inode, and fails after 32 attempts.
- **Cost.** Ranks that name different files get `MPI_ERR_NOT_SAME`.
- **Test.** `test_failures_and_renames[different_files]` and `test_ranks_open_the_same_file_during_renames` in tests/system/test_mpi_io.py.
