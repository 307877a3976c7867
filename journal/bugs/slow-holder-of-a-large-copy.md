# A server on a slow link stopped creates and renames

- **Found by:** a black-box test of 0.4.0, with 400,000 files and a server that returns behind 10 Mbit/s.
- **Cause:** Changes wait for a new copy of the namespace. The extra holder had 500 ms for each frame, and needed less, so the whole copy went at its rate.
- **Fix:** The limit applies to the whole update: 500 ms, or the time that the update took without that holder. A rewrite that only restores the extra
  holder waits for ten times the last one's duration, as those for a full server do. Otherwise one would start every 15 s, however long it takes.
- **Rejected:** Writing the new copy beside the old one, so that no change waits. It is the right design for a copy, but the
  [namespace journal](../namespace-journal.md) deletes the copy.
- **Test:** `ManagerHistoryTest.ChangeDoesNotWaitForAWholeCopyOnASlowLink`.
