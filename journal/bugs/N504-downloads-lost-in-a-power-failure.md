# N504: a power loss brought back the file that `get` had replaced

**Found by.** An independent test that shut down ext4 and XFS after the command.

**Cause.** `get` and `get -r` synced each file, but not the directory after the rename.

**Fix.** Each directory is synced once, after its last entry, and so is the parent of the copy. A directory without read permission cannot be opened for `fsync`, and gets a `sync`.

**Test.** `test_download_syncs_each_changed_directory`, which traces the system calls.
