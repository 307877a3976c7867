# N137: A few nonblocking MPI-IO requests took minutes

Found by a CI run, in which `test_failures_and_renames[request_memory]` timed out.

- **Cause.** While one thread attaches to the mount, the others have no slot, and transfer their lists by ordinary calls. That path made one call for each memory vector:
  30,000 durable writes of one byte for one request. The first guess, that the test's 1,200 requests were too many for a loaded machine, was wrong.
- **Fix.** That path combines short vectors in a buffer of up to 1 MiB.
- **Test.** `test_list_without_a_slot_combines_short_vectors` in tests/system/test_mpi_io.py.
