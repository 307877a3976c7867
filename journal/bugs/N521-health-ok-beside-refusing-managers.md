# N521: the health was `ok` while some managers refused every call

**Found by.** Repeated runs of `test_isolated_trial[current_minority]` and `test_removed_manager_gives_no_stale_listing`.

**Cause.** `ldfs status` used only the leader's view. After a partition in which the majority was removed, the other managers still refused calls for a moment, and clients ask any manager.

**Fix.** The health is `degraded` while any manager that answers reports `unavailable`.

**Test.** `remove_majority_in_partition` asserts that health during the partition. The assertion failed 4 of 4 times without the fix, and 0 of 18 with it.
The `EIO` that a call could get in that moment is N522.
