# Tests that failed without a fault of the system

Independent runs of the test suite and of the simulator found these.

| Test | Cause | Correction |
|---|---|---|
| `test_clients_past_the_descriptor_limit_are_refused` | Its 70 writers share 60 connections. It passed only if ten finished within the timeout of 2 s, which asserts a speed. | That run has the default timeout. The test now also holds 60 connections, and requires the refusal of the next. |
| `test_write_returns_only_after_both_copies_are_synced` | strace starts an injected delay before it prints the arguments, and the duration afterwards. So a sync can seem to end before the delay has passed. The one failure was not reproduced. | It requires strace's mark of the delay, and measures the delay at the caller. |
| Seed 71013 (K56) | The run's cleanup unlinked the current log. An opener created it again, and a worker's unlink of that path was recorded for the old inode. | The cleanup leaves a log alone until its worker has unlinked it. |
