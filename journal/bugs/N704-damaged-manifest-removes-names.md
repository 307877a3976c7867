# N704: one flipped bit on one manager's disk silently removed names

**Found by.** An independent test of the core, with one and with three managers.

**Cause.** RocksDB takes a damaged or missing end of its manifest for an interrupted write. It opens without the newest table files, and then replays its current log. So the cache had the newest position, and lacked keys from
the middle of its history. Once that manager led, it served and snapshotted that state.

**Fix.** Each batch stores its number in one key, and adds 1 to another through a merge operator. The two differ if any batch is missing before the last. The open compares them, and replaces the cache if they differ.

| Option | Verdict |
|---|---|
| A hash sum of all keys, as in etcd | Rejected: each change would have to read the old value, and each verification all keys. RocksDB's checksums cover everything except missing files. |
| RocksDB's sequence numbers | Rejected: a table omits overwritten keys, so its numbers have gaps anyway. |

**Cost.** Two small operations in each batch.

**Test.** `test_damaged_manifest_of_the_namespace_cache_loses_no_name`.
