# N164: A server trusted any `write-ages` file, and no scrub verified it

- **Found by:** an independent check of the core, by reading. The simulator reproduces it.
- **Symptom:** With the file of another cluster in the data directories, a delayed write replaced a younger, acknowledged
  one after a restart. A removed file stayed missing until the next start, which then knew no ages.
- **Cause:** Its bounds name only groups and versions, which every cluster uses. The server kept the file open.
- **Fix:** The file has the store's disk id, and is ignored with another. A scrub opens it by name, and rewrites it
  if it lacks the last saved frame.
- **Cost:** A read of 64 KiB for each shard and scrub.
- **Tests:** `ForeignFileTest`, `test_scrub_restores_removed_write_ages`
