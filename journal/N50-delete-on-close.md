# N50: `MPI_MODE_DELETE_ON_CLOSE` deleted another file

Found by an independent test of the clients and connectors.

- **Cause.** The path came from a stale `getcwd`.
- **Fix.** `MPI_MODE_DELETE_ON_CLOSE` uses a descriptor of the directory, and compares inodes first.
- **Cost.** One descriptor and lookup.
- **Open.** A file that gets the name between the comparison and the unlink is deleted.
- **Failed attempt.** Renaming the entry to a private name, and comparing it there, was undone. An independent test showed that renames wait while unlinks work in an outage, and that
  a tenth of racing closes could not give another file its name back. A fix needs an unlink that the manager makes conditional on the inode.
- **Test.** `test_failures_and_renames[delete_after_rename]` in tests/system/test_mpi_io.py; `test_delete_on_close_keeps_a_file_that_arrives_meanwhile` is expected to fail.
