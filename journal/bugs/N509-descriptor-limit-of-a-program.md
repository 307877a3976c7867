# N509: `ldfs run` raised the program's descriptor limit

**Found by.** An independent test of what the code assumes about the kernel and libraries.

**Cause.** Each command raises the soft limit, and `exec` keeps it. A program could then get descriptors that `select` cannot take.

**Fix.** `ldfs run` restores the limit before the `exec`.

**Tests.** `test_run_keeps_the_descriptor_limit`.
