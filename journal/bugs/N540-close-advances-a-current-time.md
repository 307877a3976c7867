# N540: `close` advanced a time that was current

- **Found by:** an independent test of users' reports.
- **Symptom:** Of two checkpoints that had stayed open, the one that was closed last sorted as the newest.
- **Cause:** A `close` set the current time unless a user had chosen one.
- **Fix:** It keeps a time that was set after the end of its last write, and then writes nothing. The C API sends the end of that write instead of its start. The comparison omits the drift: 0.2% of an hour exceeds the delay of a report. If that misjudges a write, its report still sets the time.
- **Limit:** A manager that has not made the update, or has since updated 32,768 other open files, compares wall clocks. It then keeps only a time that is over 1 s later than the write.
- **Cost:** The leader remembers up to 65,536 more updates, about 4 MiB.
- **Test:** `ModificationTimeTest.CloseKeepsTheTimeOfAReportOfItsLastWrite`.
