# X9: An old transaction makes a file unreadable in a read-only cluster (partly open)

- **Found by:** a review of the transactions by a model that had not written them
- **Symptom:** A coordinator fails after a prepare, and nobody uses the file. When the cluster becomes read-only, even days later, the file is unreadable.
- **Cause:** A group asked for the outcome only when a request waited, and ending a transaction needs a record.
- **Fix:** Every 10 s, each primary scans the registers that are new to it, and ends the transactions that are still prepared. The scan has no layout, so the register now holds the file's group count, which gives the home group.
- **Test:** `ReadOnlyClusterTransactionTest.FileWhoseCoordinatorFailedEarlierIsReadable`
- **Cost:** A process reads a group's pages of registers once after it has become its primary.
- **Still open:** A transaction that was running when the cluster became read-only, or whose coordinator failed in the 20 s before. A read-only home group would have to prove that no decision is in its undecided tail, and reads would have to apply a cut that has no record. That was not attempted. Prepares that 0.5.0 has stored are also still ended only on use, because they have no group count (N813, from an independent test of the upgrade: 16 or 17 of 60 files were unreadable once the cluster was read-only; `EarlierPrepareTest.KnownFailure*` shows it). The server would have to get the layout from a manager, since a guess of the count could take another group for the home group, and abort a committed transaction. `KnownFailureFileWhoseCoordinatorFailsLastIsUnreadable` shows the first case.
