# N299: a change that fails with EIO takes effect after a wrong removal of managers

**Found by.** The trials of a partition with a wrong `ldfs manager remove`, in 2 of 12 runs after the [namespace journal](../namespace-journal.md) had landed. The namespace in etcd passed them.

**Cause.** The refused side's leader appended a frame to the journal before it learned of the refusal, and the other side replayed it. The servers refused that leader's recovery records, but not its journal writes.

**Fix.** The capability of a system file has the writer's ballot, and a primary that has accepted a higher one refuses the write. A primary that has not heard of the new ballot still takes it.
The time limit of the confirmations keeps that safe, and such a call has an unknown outcome, as after a timeout.

**Test.** `test_isolated_trial` has its released timing again, and passed 16 runs of each trial.
