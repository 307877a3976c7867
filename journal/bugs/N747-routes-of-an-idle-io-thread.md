# N747: an idle I/O thread timed out on old routes (open)

**Found by.** An independent test of the clients, before the code was released.

**Symptom.** All servers were replaced while a mount's I/O threads were idle. With the managers down, reads on those threads then timed out, although `fstat` worked.

**Cause.** Each thread has its own routes, and asks only the servers that it knows, and then the managers.

**Fix to try.** Give a thread the main client's list of servers whenever that changes; `ServerPool::apply_routes` already takes a delta with only servers. It was not built.

**Test.** `test_idle_io_thread_uses_the_routes_of_its_mount`, expected to fail.
