# N53: A parallel HDF5 job hung after one failed call

Found by an independent test of the clients and connectors.

- **Cause.** HDF5's ranks then enter different collective calls.
- **Fix.** A failed independent MPI-IO call of HDF5 aborts the job. N112 extends that to collective calls.
- **Cost.** The program cannot handle that error.
- **Test.** `test_failed_independent_call_of_hdf5_aborts_the_job` in tests/system/test_mpi_io.py.
