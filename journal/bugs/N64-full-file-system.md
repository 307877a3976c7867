# N64: Deadlocks on a file system that another program had filled

- **Found by:** an independent test of the storage
- **Symptom:** Deletions freed nothing, old files timed out, and a server did not start on a full XFS.
- **Cause:** Compaction stopped while a segment waited for space. A read-only epoch waited for records without space.
  XFS needs free space to allocate blocks that a file already has.
- **Fix:** Compaction continues, with a spare file of its own and rounds that fit. A seal stops waiting for such records
  after 600 ms. Allocated blocks are skipped. The first version failed `FragmentedIndexTest`, because eight small index
  rounds did not converge; these retries now grow. By reading, a single snapshot that is larger than the spare files
  still waits for space.
- **Cost:** One more preallocated segment for each shard.
- **Tests:** `FullFileSystemTest`; `test_full_file_systems.py`, on ext4 and XFS with `LDFS_TEST_FILE_SYSTEMS`.
