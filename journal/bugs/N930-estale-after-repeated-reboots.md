# N930: a sole writer got `ESTALE` after a reboot and a second restart of a server

- **Found by:** seed 91002206 of 5,000 new ones, on commit ba620aff. Seed 91001047 has the same symptom, but is [N960](N960-forgotten-resend-after-an-extension.md). Seeds 95003773 and 95004894 got `ESTALE` after similar restarts, and pass with the fix.
- **Symptom:** A restarted client overwrites a range that was last written 3.3 s earlier, and gets `ESTALE` after 1.1 s. No data is lost.
- **Cause:** Only one server had the record, and it rebooted. A manager's first heartbeat told it what its former clock would read now. The server was killed before a snapshot had stored that, and the manager had replaced its reading with one of the new clock. So the record counted from the last restart.
- **Fix:** A manager keeps its last reading of each of a server's 4 earlier boots, and sends them on each new connection, before the first regular heartbeat. They are the same lower bounds as before, so no ordering rule changes.
- **Rejected:** A snapshot directly after the reading only narrows the window. A list of readings in the heartbeat would enlarge each one.
- **Limit:** A fifth boot displaces the first reading. An independent test with real processes got `ESTALE` in 0 of 25 trials with 2 to 4 boots, in 3 of 10 with 5, and in 11 of 13 with 6. No test in the suite covers that.
- **Cost:** Up to 4 more heartbeats for each connection to a server that has rebooted while the manager ran.
- **Tests:** `DisjointOverwriteTest.OutlastsARebootAndASecondRestartOfEachMember`, which fails on 12 of 12 seeds without the fix, and `Swarm.Seed91002206`.
