# N298: two wrong modification times after truncates and the namespace became faster

**Found by.** `test_command_line_tools` under ThreadSanitizer ("file changed as we read it"), and `test_rsync_tar_and_cp_keep_times_after_the_reports_of_their_writes`.

**A set time was replaced.** A truncate now returns before the other groups have cut their data. Their backups reported those tombstones as writes, after `tar -S` had set the time.
Only the home group's decision is reported now. `ModificationTimeTest.LateEndOfATruncateReplacesNoLaterTime` failed without that.

**A write was missed until its close.** A report is up to 2 s old, so clock drift leaves 4 ms of doubt, in which the set time wins. A write can now follow a `utimensat` sooner than that.
This cause comes from reading the code. A mount that has set a time now marks its own later writes after 100 ms. Another node's write in those milliseconds is a known issue.
