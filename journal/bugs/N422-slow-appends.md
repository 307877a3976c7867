# N422, N481: Appends on a slow link never finish

- **Found by:** independent tests of saturated links and of the documented limits
- **Symptom:** 159 of 160 appends of 1 MB through one link of 100 Mbit/s timed out after 60 s. So did one append of 1 MiB that needed 10.5 s.
- **Cause:** The coordinator waited 50 ms for the confirmation, which follows the record. Each miss doubled that and sent the record again, and no wait exceeded 8 s.
- **Fix:** The first wait includes 60 ms for each MiB. After a miss, the caller reports how long its record took, and gets 1.5 times that.
- **Test:** `TransactionLoadTest.AppendOnASlowLinkIsSentAtMostTwice`
- **Cost:** On a slow link the record is still sent twice, so it must take less than half of the timeout. A caller that pauses holds the file for that longer wait: up to 0.5 s more at first, and up to 45 s more if its previous attempt was that slow.
- **Rejected:** Progress reports from the caller, which would queue behind its record.
