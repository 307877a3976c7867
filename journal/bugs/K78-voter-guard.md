# K78: the guard against a single voter had no test of its fault

- **Found by:** a review of the recorded bugs.
- **Symptom:** None was seen.
- **Cause:** The guard was written from reading etcd.
- **Fix:** A test removes the second voter of a real etcd cluster between two transactions, and fails without the guard. etcd's stale read after a pause is still not reproduced; `OrdersReadsAndFailedComparisonsThroughTheLog` checks that reads avoid that path.
- **Rejected or failed:** None.
- **Cost:** None.
- **Test:** `EtcdMemberTest.WithholdsTheResponseIfTheSecondVoterWasRemoved`.
