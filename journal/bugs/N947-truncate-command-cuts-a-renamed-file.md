# N947: `ldfs truncate` emptied a file that had been renamed and read

**Found by.** An independent test of the core, in 4 of 4 runs. The command's host was cut off from the servers for 2 s, while another client renamed the file and read it.

**Cause.** The fix of [N880](N880-truncate-of-a-renamed-file.md) left out the command line, which opened the file and truncated the handle.

**Fix.** The command calls `Client::truncate_path`, which shares the loop of `O_TRUNC`. No other caller truncates by path. The original case now gives `ENOENT` and keeps the file, in 4 of 4 runs.

**Cost.** One more lookup for each command. Its errors start with "cannot truncate".

**Test.** `TruncatingOpenTest.TruncateByPathFailsIfARenamePrecedesIt`.
