# N88: `get` ignored a deferred write error

- **Found by:** an independent test of the operator's tools
- **Symptom:** On a file system that reports failed writes only in `close` or `fsync`, `get` published an empty file.
- **Cause:** The result of `close` was dropped, and only a replacement was synced, through a new descriptor.
- **Fix:** `get` syncs the descriptor that it wrote before every rename.
- **Cost:** A `get` to a new file waits for the local disk too.
- **Tests:** `test_get_reports_a_deferred_write_error`
