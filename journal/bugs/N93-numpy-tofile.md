# N93: ndarray.tofile hid a failed write

**Found by** an independent test of the clients and connectors. A script that never closed its file exited with 0, and a record read as zeros.

**Cause.** `tofile` writes through a stream of its own, and ignores the result of `fclose`, which writes the buffered tail. The guard examined only reading streams.

**Fix.** The wrapper of `fclose` flushes first, while the descriptor can still be identified, and ends the program if that fails for numpy on a mount. A failure that numpy has
already seen stays an exception. No other design was tried.

**Cost.** One `statx` of cached attributes for each `fclose` with buffered output.

**Test.** `test_library_hides_no_failure`, case `default-numpy-write`.
