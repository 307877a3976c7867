# N68, K77: Tiny records took a server past its documented memory

- **Found by:** an independent stress test (N68); K77 was known from reading the code
- **Symptom:** A default server, documented at 1.25 GiB, peaked at 2.0 to 2.5 GiB for a new file of 40 million records of
  8 bytes, and at 3.1 GiB for random overwrites of that file.
- **Cause:** Nothing slowed writes to the rate at which snapshots write pages: one shard had 534 MiB of pages against a
  budget of 32 MiB. In the overwrites, the conflict checks of thousands of lists also loaded their pages at once.
- **Fix:** While the pages are over budget, the log writer and the loads of conflict checks wait, for up to 200 ms at a
  time. That covers primaries and backups alike. Both cases now peak at 0.9 GiB.
- **Failed attempt:** The log's wait alone left the overwrites at 3.4 GiB.
- **Cost:** None measurable for the new file. The random overwrites ran at about 40% of their rate (one run each, on a
  loaded machine).
- **Tests:** `PageMemoryTest`
