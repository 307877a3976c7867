# Tests that assert no duration

Seven system tests asserted a maximum duration, so a loaded machine could fail them. Each bug behind them ends in a timeout of the product. The tests now observe that timeout or that wait, with the same workloads.

| Test | Former limit | Assertion | With the bug restored |
|---|---|---|---|
| `test_close_of_a_locked_file_waits_once_without_managers` | 5.5 s | The mount logs exactly one expired wait for the managers, of 3 s. | Fails: two waits. |
| `test_opens_in_a_server_outage_do_not_wait_for_each_other` | 10 s, or 20 waits of 0.5 s | Fewer than 20 lookups log the timeout of their size query. | Fails: 40 lookups. |
| `test_page_fault_does_not_wait_for_a_seek` | 4.9 s | The mount logs no timeout that may have ended a deadlock. | With one query thread, it failed in 1 of 8 runs, and the former test in 0 of 6. |
| `test_page_fault_does_not_wait_for_the_sentinel_of_a_growing_file` | 4.9 s | The same. | With one query thread, it failed in 0 of 4 runs, and the former test in 0 of 3. With N622, it failed in 5 of 5. |
| `test_page_fault_does_not_wait_for_another_threads_mmap` | 4 s | The same. | The bug is open, and the test fails as expected. |
| `test_append_does_not_wait_for_an_earlier_close_of_its_number` | 19 s | A mock counts no wait for a descriptor's lock, and the `close` lingers for an hour. | Fails. |
| `test_child_process_does_not_wait_for_a_write_of_its_parent` | 30 s | The same count is 0, and the parent's own `dup2` raises it. | Fails. |

The warnings are new, and also tell an administrator why a call has stalled.

## What it showed

- The log covers all calls of a test, and not only the timed one. It showed a deadlock in `open`, [N622](bugs/N622-own-stat-waits-for-itself.md).
- The test of the opens no longer reached its bug, because the lookups of a traceable caller usually need no size. It now also runs with an untraceable one.

## Options that were rejected

- **A longer linger time alone.** The wait for a descriptor's lock ends after 60 s, so the bug would have passed.
- **A frozen clock for the preload library.** The bug would hang a child process and the test. The mock advances the clock instead.
- **A count of the threads that wait at one time.** All opens also wait briefly for the lookup of their directory, which could pass the bug.

## Limits

A process that gets no core for 5 s can still make the mount log a deadlock's timeout. A call that is slow without any timeout is no longer noticed.

`test_timeouts_of_appends_do_not_add_up` keeps its limit: it is expected to fail, and load only makes it slower. The other uses of the clock in `tests/system` bound a loop or a hang, or order a history.
