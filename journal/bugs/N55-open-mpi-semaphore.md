# N55: Another user's open failed `MPI_File_open`

Found by an independent test of the clients and connectors.

- **Cause.** Open MPI names a node-wide semaphore after the base name of `/proc/self/fd/N`.
- **Fix.** Under Open MPI, the handle's placeholder file has a unique name, so users' opens do not collide.
- **Cost.** A transient file in `/dev/shm`.
- **Test.** `test_open_mpi_uses_no_semaphore_of_another_job` in tests/system/test_mpi_io.py.
