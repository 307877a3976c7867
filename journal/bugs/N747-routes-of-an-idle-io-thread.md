# N747: an idle I/O thread timed out on old routes

**Found by.** An independent test of the clients, before the code was released.

**Symptom.** All servers were replaced while a mount's I/O threads were idle. With the managers down, reads on those threads then timed out, although `fstat` worked. The reverse failed too: `lseek(SEEK_END)` on an idle main loop, after only the threads had read.

**Cause.** Each loop has its own routes, and asks only the servers that it knows, and then the managers.

**Fix.** Before and after each transfer on a thread, the main loop compares the sums of the revisions in the two lists of servers. If they differ, it merges the lists. Either loop then gets the routes from a new server.

**Cost.** Two copies of the list for each busy thread and change of a server's entry.

**Test.** `test_idle_loop_uses_the_routes_of_its_mount`.
