# N948: `ldfs put -r` of a file with many hard links stalled or failed

**Found by.** An independent test of the operator's tools. 400 names took 33 s, and 2.5 s with `--jobs 1`. 4,096 names failed without a fault, and 20 failed in 2 of 4 failovers of a manager.

**Cause.** Each name is linked under a temporary name, and then renamed. A link raises the inode's revision, on which the renames of its other names are conditional. So 64 jobs refused each other's renames, and a refused resend is final.

**Fix.** The names of one file are added one at a time. 200 names now take 1,424 requests instead of 13,326.
An independent test of that fix found the same contention when separate files replace the names of one stored file: 36,322 requests for 200. `InodeLocks` now serializes both by the inode of the destination.

**Cost.** Jobs that meet the same file wait for each other.

**Test.** `test_copy_of_many_links_to_one_file_repeats_no_renames`.
