# N426: a delayed `close` replaced a time that another node had set

- **Found by:** an independent test of the promises.
- **Symptom:** A `close` behind a queue of 200 ms replaced a time that was set after its last write.
- **Cause:** It used an upper bound on the write's time, which includes the delay of the request that reads the manager's clock.
- **Fix:** It uses the lower bound, as a report does. That alone would make a slow `close` miss a write that follows the change. So the request also has the update time that the client knew at the end of the write, from its own call or from the server's reply.
- **Cost:** 8 bytes in the request.
- **Test:** `ModificationTimeTest.CloseWithASlowClockReadingReplacesNoLaterTime` and `SlowCloseReplacesATimeFromBeforeItsLastWrite`.
