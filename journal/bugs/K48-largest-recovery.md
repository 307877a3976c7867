# K48: recovery is untested at the default `metadata_limit` (open)

- **Found by:** a review of the recorded bugs.
- **Symptom:** None was seen. The limit admits about 13 million files, and the largest recovery had 10 million, on a development commit of 0.3.0 ([manager-recovery.md](../manager-recovery.md)).
- **Cause:** That run needed 887 s and 19 GiB for the recovery alone, and another 500 s for the start.
- **Fix:** None. The [namespace journal](../namespace-journal.md) has since raised the limit to about 25 million, and its recovery and its migration from etcd have run with only 149,490 files. On 2 loaded cores, the upgrade from 0.4.0 took 35.5 s until the health `ok`, of which about 3 s were the conversion and the rest etcd's start, and a recovery took 5.8 s.
- **Rejected or failed:** A lower default would stop the creation of files in existing clusters above it.
- **Cost:** None.
- **Test:** None at that size.
