# K48: recovery is untested at the default `metadata_limit` (open)

- **Found by:** a review of the recorded bugs.
- **Symptom:** None was seen. The limit admits about 13 million files, and the largest recovery had 10 million, on a development commit of 0.3.0 ([manager-recovery.md](../manager-recovery.md)).
- **Cause:** That run needed 887 s and 19 GiB for the recovery alone, and another 500 s for the start.
- **Fix:** None. `bench/namespace/measure_manager.py --files 13000000` would close the gap, and has not been run.
- **Rejected or failed:** A lower default would stop the creation of files in existing clusters above it.
- **Cost:** None.
- **Test:** None at that size.
