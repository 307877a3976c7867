# N462: after an accepted loss, one failed append made an intact file unreadable

- **Found by:** an independent test of the operator's tools.
- **Symptom:** An append that would have started a file's second stripe failed with `EIO`. From then on, so did its size and each read of its end.
- **Cause:** The append first raised the file's stripe bound, which never decreases. Each size query then asked 64 groups, and the lost ones refuse older files.
- **Fix:** The home group refuses to raise a bound over a group that is lost for this file. That covers writes too, and the time before the loss is accepted.
- **Rejected:** Letting the file use the restarted group, which never had its data. Every group would need to know each file's bound at the time of the loss.
- **Cost:** Such a file cannot grow, even into an intact group; before, that write succeeded and cost the file its size. While a group is lost and not given up, this holds for new files too.
- **Test:** `LostGroupTest.FailedAppendKeepsTheFileReadable`.
