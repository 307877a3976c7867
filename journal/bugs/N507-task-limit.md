# N507: a mount aborted when its user's job had exhausted `ulimit -u`

**Found by.** An independent test of what the code assumes about the kernel and libraries.

**Cause.** `WorkerPool` starts threads on demand, and did not catch the failure.

**Fix.** Jobs wait for the existing threads, and the pool retries every 100 ms. Each pool of the mount starts its first thread in advance.

A failure at the start is now an error. `ldfs mount` had returned 0 before the detached process started its threads, so a job could have written into the local directory. It now waits for that process's report.

**Tests.** `test_mount_serves_calls_at_the_task_limit`, `test_mount_that_cannot_start_its_threads_reports_that`.
