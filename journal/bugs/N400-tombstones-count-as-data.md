# N400, N420, N487: a tombstone counts as data

**Found by.** Independent tests of restarts and of large jobs.

**Symptom.** The only client opened a file with `O_TRUNC`, set its size and wrote, and got `ESTALE` if all servers restarted (N400, N420). A slow write to a new range got it after 1,500 `fallocate` calls of others (N487).

**Cause.** The conflict rule took a record's kind from the table of ages, or recognized the file's newest tombstone. A restart or an eviction from that table turned any other tombstone into young data.

**Fix.** The kind comes from the index (`Store::list_newer_tombstones`). A tombstone whose start is unknown refuses no write, since replacing it loses no data.

**Tests.** `RecordTimesTest.WriteAfterTwoTruncatesSucceeds` and `TombstoneKindTest.ExtensionsFailNoWriteToANewRange`.
