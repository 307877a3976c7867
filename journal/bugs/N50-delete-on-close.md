# N50: `MPI_MODE_DELETE_ON_CLOSE` deleted another file

Found by an independent test of the clients and connectors.

- **Cause.** The path came from a stale `getcwd`.
- **Fix.** `MPI_MODE_DELETE_ON_CLOSE` uses a descriptor of the directory, and unlinks a conditional name (src/preload/conditional_name.h), which contains the expected inode.
  The manager already made each removal conditional on the entry's version; the client now gives up instead of repeating it for another inode.
- **Cost.** A descriptor for each directory, and a lookup. inotify reports the conditional name. A symbolic link outside the file's mount is still compared and unlinked in two calls.
- **Failed attempts.** Comparing the inode before a plain unlink deleted a file that arrived between the two calls: 176 of 1,637 in a race with renames, and now 0 of 1,589.
  Renaming the entry to a private name, and comparing it there, was undone:
  an independent test showed that renames wait while unlinks work in an outage, and that a tenth of racing closes could not give another file its name back.
- **Rejected.** An `ioctl` that unlinks would bypass the kernel's check for a read-only bind mount.
- **Test.** `test_failures_and_renames[delete_after_rename]` and `test_delete_on_close_keeps_a_file_that_arrives_meanwhile` in tests/system/test_mpi_io.py;
  `NamespaceTest.UnlinkOfAnInodeKeepsTheFileThatReplacedItAfterTheLookup`.
