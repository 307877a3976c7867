# N223: an append to a short log raises `SIGXFSZ` (open)

Found by an independent test of the clients. Release 0.3.0 has it too.

**Symptom.** A job's log was opened with `>`. The job ran `ulimit -f` and `make`, which sets `O_APPEND` on its output, and the next write ended it.

**Cause.** The mount reads the limit and `O_APPEND` at the open. `generic_write_checks` moves the append to the sentinel, and `generic_write_check_limits` sends the signal.

**Why it stays.** In Linux 6.12, neither those two, nor `setrlimit` or `F_SETFL`, send a request. Any limit can be set later, so no smaller sentinel is safe, and without one, appends would overwrite other nodes' data. Opening the log with `>>`, or setting the limit first, avoids it.

**Test.** `test_append_succeeds_below_a_later_size_limit` is expected to fail.
