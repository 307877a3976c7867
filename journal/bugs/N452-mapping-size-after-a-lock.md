# N452: a shared mapping raised `SIGBUS` after a lock

**Found by.** An independent test of the clients' interfaces.

**Cause.** A lock dropped the mapping's pages, but kept the cached size, so another node's extension was past its end.

**Fix.** A lock and the poll of mappings share `refresh_mapped_file`, which also queries the size. The poll now repeats a query that has failed; before, it waited for the next change.

**Cost.** A lock of a file that the node maps takes a size query, and in an outage waits for its timeout.

**Tests.** `test_shared_mapping_shows_a_remote_extension_after_a_call[lock]`.
