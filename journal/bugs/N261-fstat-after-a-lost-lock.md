# N261: `ldfs_fstat` succeeded after the loss of a lock

- **Found by:** an independent check, as a lead; then reproduced on the real programs.
- **Symptom:** It returned a size that the next holder may have set, while `ldfs_get_size` gave `ENOLCK`.
- **Cause:** It queried the size with the capability alone, without the descriptor's locks.
- **Fix:** Both calls take the same path.
- **Cost:** On a locked file it waits, like a read, until the lock is known to be valid.
- **Test:** `test_c_api_fstat_reports_a_lost_lock`.
