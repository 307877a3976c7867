# N630: a write directly after another node's `close` can keep that call's time

- **Found by:** the analysis of [N448](N448-write-after-a-time-update.md), of which it is the remainder.
- **Symptom:** Node A closes or syncs a file, and node B writes it within about 4 ms, or 0.2% of a manager outage that follows. The time stays that of A's call until B's next write or `close`, and for good if B dies. The same holds after a `utimensat` of A, if B writes to a server that A's size query has not reached, and after B's own call, if the write's primary fails before its report.
- **Cause:** Neither the writer nor the reporting server knows the update, and the clocks cannot order the two. Updating in doubt would change a time after all writers have closed the file.
- **Not done:** A size query after each `close` would make each rank of a checkpoint contact every server. The manager could instead remember which sessions have closed the file, and update in doubt for any other. That needs one session id towards managers and servers, which clients lack.
- **Possibly seen again:** In one of 31 episodes of an independent check of recorded histories, on commit 74b74eee, a time stayed 2.3 ms before its write for 10.9 s while etcd was paused. Sixteen further such episodes did not show it.
- **Test:** `ModificationTimeTest.KnownFailureWriteDirectlyAfterTheCloseOfAnotherNodeKeepsIt`.
