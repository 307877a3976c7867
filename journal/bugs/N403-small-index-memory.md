# N403: Reads livelock with a small `index_memory`

- **Found by:** an independent test of transactions
- **Symptom:** With 1 MiB of `index_memory` and disk reads of 15 ms, 209 of 882 reads timed out after 20 s.
- **Cause:** A file's size and its registers are in different index pages. They were loaded one after the other, and the cache evicted the first while the second was read. A write also needs the pages of its range.
- **Fix:** `Store::get_file_sizes()` loads all of them together, and pins them until the last has arrived.
- **Test:** `SmallIndexCacheTest.EvictedFilesAreReadableOnSlowDisks`, which times out if the pages are loaded one after the other. `ReadAndWriteLoadTheFileAndItsRegistersTogether` passes without the fix too.
