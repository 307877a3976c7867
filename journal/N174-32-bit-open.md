# N174: a 32-bit program could not open a file that was open

Suspected by an independent test of the clients, and reproduced during this fix. Release 0.3.0 has it beside a writer, and the fix of [N44](N44-kernel-limits.md) extended it to readers.

**Symptom.** An `open` without `O_LARGEFILE` gave `EOVERFLOW` for a file of 4 bytes.

**Cause.** `generic_file_open` compares the cached size, here the sentinel, with 2 GiB before the kernel sends `OPEN`.

**Fix.** The lookup of such a call ends the use of the sentinel, as a mapping does. An independent check showed that a concurrent open could restore it, so after one such open, readers get none for as long as the kernel caches the inode.

**What remains.** An untraceable caller still gets the error while another process has the sentinel, since its lookup equals any other. So can a node's first such open of a file, or one beside a writer, if another open or `stat` runs between its lookup and that comparison.

**Cost.** Each lookup of a file with the sentinel reads `/proc`. After such an open, the node's extending writes to the file through the kernel run one at a time, and its asynchronous readers have the false end of file of N44.

**Test.** `test_32_bit_program_opens_a_file_that_is_open`.
