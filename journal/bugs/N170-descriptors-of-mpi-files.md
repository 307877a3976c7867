# N170: An MPI file took up to two more descriptors than in 0.3.0

Found by an independent test of the fixes of N49 and N110, which had caused it. At a limit of 1,024 descriptors, two ranks could open 249 writable files instead of 499.

- **Cause.** Each file kept a descriptor of its directory, and a writable one also of its inode record.
- **Fix.** The files of a directory share its descriptor. The manager detects a removed log (N110), so there is no record.
- **Cost.** One descriptor for each directory.
- **Test.** `test_files_share_the_descriptor_of_their_directory` in tests/system/test_mpi_io.py.
