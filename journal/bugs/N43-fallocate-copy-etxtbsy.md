# N43: a stale size, a long copy, and wrong `ETXTBSY`

Found by an independent test of the clients.

**Symptom.** `stat` was too small during `fallocate`. A copy within a file passed the end of its source. A running program could be overwritten, but its name could not be reused.

**Cause.** During `fallocate`, Linux 7.3 returned its cached size with the reply's block count. The copy read its own output. With fanotify permission marks, the kernel does not deny writes to executables. The guess of N29 returned an unlinked inode.

**Fix.** The refresh of N32 applies to every open inode; at first it covered only readable ones, and this case still failed. A copy takes its length from a size query. The mount checks executing against writing handles itself.

**A remainder.** The test then failed once under load. The mount counted the extension of a `fallocate` as cached when it replied, and so skipped the refresh, but the kernel takes that size only when the caller's thread runs again. A first fix raised the size by a notification before that reply, but a write had the same fault: a copy after `fstat` returned 0. Now only a notification counts. A slow size query also no longer replaces the result of a later one, which could lower the target of a refresh. The test now has three `stat` threads.

**Cost.** `ETXTBSY` takes 0.5 s, because the kernel releases handles in the background.

**Tests.** `test_copy_within_a_file_stops_at_the_end_of_its_source`, `test_running_program_can_be_replaced_but_not_overwritten`, `test_stat_is_current_during_fallocate`.
