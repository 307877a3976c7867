# N800: a `close` without a write replaced the modification time

- **Found by:** an independent test of the fix of [N540](N540-close-advances-a-current-time.md). Release 0.5.0 has it too.
- **Symptom:** One descriptor had written and stayed open. After a report or another node had set the time, an `O_RDWR` open and close on the writer's node set it to the current time.
- **Cause:** A mount marks the writes of all descriptors with the capability of the closed one. The manager took that capability's open, which followed the update, as proof that the write did too.
- **Fix:** The open counts only if the upper bound on the time of the last write is not before the update. If drift makes that bound wrong, the servers' report still has the capability of the writer, and sets the time.
- **Remainder:** The bound exceeds the time of the write by up to the round trip of the clock reading and the drift, or by 1 s after a failover between managers. The mount could instead keep the capability of the last descriptor that has written, which would be exact.
- **Test:** `ModificationTimeTest.CloseOfALaterOpenWithoutAWriteKeepsIt`.
