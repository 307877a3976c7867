# N446: `get -r` failed when the next checkpoint was renamed over its source

**Found by.** An independent test of the command line.

**Cause.** All clients of the pool read a file, so none had it in its lease. The check for changes also used the file's name.

**Fix.** The pool's first client opens each source and holds it. The check uses the inode.

**Cost.** Each open waits for a lease update, which concurrent opens share.

**Test.** `test_download_outlasts_the_replacement_of_its_source`.
