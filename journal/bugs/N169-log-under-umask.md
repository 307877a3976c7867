# N169: A umask locked the other ranks out of the shared pointer's log

Found by an independent review of the library guards. With a umask of 0222, `MPI_File_write_shared` gave `MPI_ERR_ACCESS` on all ranks but the first.

- **Cause.** The umask cleared the owner's write permission of the log.
- **Fix.** A rank that gets `EACCES` restores the mode and opens the log again.
- **Rejected.** `fchmod` by the creator would race with the others' opens, and `umask` with the program's threads.
- **Cost.** None. Before glibc 2.32, `fchmodat` refuses `AT_SYMLINK_NOFOLLOW`, so the error remains there.
- **Test.** `test_shared_pointer_ignores_the_umask` in tests/system/test_mpi_io.py.
