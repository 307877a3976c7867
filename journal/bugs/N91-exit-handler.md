# N91: a failed call in an exit handler corrupted the heap

Found by an independent test of the clients.

**Symptom.** A checkpoint that an `atexit` handler wrote had wrong bytes.

**Cause.** `exit` destroys the thread-local string of the last error before it runs the handlers.

**Fix.** The message is an array without a destructor. The logger and its filter are never destroyed.

**Cost.** 12 KiB for each thread, and longer messages are cut.

**Tests.** `test_error_in_an_exit_handler_leaves_the_heap_intact`.
