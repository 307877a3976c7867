# N174: a 32-bit program could not open a file that was open

Suspected by an independent test of the clients, and reproduced during this fix. Release 0.3.0 has it beside a writer, and the fix of [N44](N44-kernel-limits.md) extended it to readers.

**Symptom.** An `open` without `O_LARGEFILE` gave `EOVERFLOW` for a file of 4 bytes.

**Cause.** `generic_file_open` compares the cached size, here the sentinel, with 2 GiB before the kernel sends `OPEN`.

**Fix.** The lookup of such a call ends the use of the sentinel, as a mapping does. An independent check showed that a concurrent open could restore it, so after one such open, readers get none for as long as the kernel caches the inode.

A new test then reproduced two races. Another open raised the size after the node's first such lookup, and beside a writer the kernel discarded the reply before the size was real. So each lookup of a file now identifies its call, and waits for the real size. If a reader may have raised it and left meanwhile, the first such lookup gets `ESTALE`, on which the kernel repeats it. Before Linux 5.8 no lookup identifies its call: its reply lowers the size anyway, and an independent check recalled that `execve` would block the identification (not run).

**What remains.** An untraceable caller still gets the error while another process has the sentinel, since its lookup equals any other, and `fuse_open` fails before its request. Ending the sentinel at every such lookup would make all untraceable extending writes ambiguous. So does any caller if a writer opens the file between its lookup and that comparison. Release 0.3.0 has both beside a writer. Only a traceable reader beside an untraceable 32-bit program is new.

**Cost.** Each lookup of a file reads `/proc`: 1,000 `stat` calls took 9.7 to 9.9 s instead of 8.9 to 9.1 s (three alternating runs on an overloaded machine). After such an open, the node's extending writes to the file through the kernel run one at a time, and its asynchronous readers have the false end of file of N44.

**Tests.** `test_32_bit_program_opens_a_file_that_is_open`, `test_first_32_bit_open_succeeds_beside_other_opens`. `test_untraceable_32_bit_program_opens_a_file_beside_a_writer` is expected to fail.
