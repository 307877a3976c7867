# N802: a late `close` missed a write directly after another node's `utimensat`

- **Found by:** an independent test of the fix of [N448](N448-write-after-a-time-update.md) and [N426](N426-delayed-close-replaces-a-time.md), which caused it. No release has it.
- **Symptom:** Node B set the time, node A directly wrote to a new stripe, and 6 s later synced and closed the file. 11 of 20 files kept the explicit time for good.
- **Cause:** B's size query had not reached the write's server, so only the clocks could order the two. The `close` subtracted 0.2% of the write's age for drift, and so was less certain than the report.
- **Fix:** The `close` omits that margin if a report could not order a write against the change, if the report may be outstanding (1 min), or if this manager has not made the change. Otherwise the margin stays, so that drift cannot make a late `close` replace a time that was set clearly after the write.
- **Remainder:** Within those few milliseconds, the actual drift since the write decides, as in 0.5.0: with simulated clocks within 50 ppm, a write with no distance was still missed in 3 of 6 seeds that closed after 6 s and 15 min. So does the margin, if a report that is over a minute late follows the `close`. Both belong to [N630](N630-write-after-the-close-of-another-node.md).
- **Not done:** The reply to a raise of the stripe bound could carry the update time. That orders this case exactly, but not a time that was set without a mount.
- **Test:** `ModificationTimeTest.LateCloseReplacesATimeFromDirectlyBeforeItsLastWrite`. `LateCloseWithASlowClockReplacesNoLaterTime` guards the margin.
