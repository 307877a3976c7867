# N218: a firewall's error was taken for a refused credential

**Found by.** An independent test of the core under network faults. Release 0.3.0 has the bug too.

**Symptom.** A router answered with ICMPv6 "administratively prohibited". A locked write returned `EACCES`, which promises that nothing was written, with half of its bytes in the file.
Namespace calls failed with `EACCES` after 4 s, also one that had taken effect.

**Cause.** Linux reports that message as `EACCES`, and the socket's errno reached code that reads it as a manager's refusal. The lock checks during and after a write passed such a refusal on,
also a real one.

**Fix.** A `TcpStream` fails only with `ECONNREFUSED`, `ECONNRESET` or `EHOSTUNREACH`; the message keeps the cause. That also covers a black-hole route's `EINVAL` and epoll's `ENOSPC`.
Once a call has started, a lock check reports a refused credential as `EIO`, as the servers' refusal already was.

**Failed attempts.** None. **Cost.** None known.

**Tests.** `TcpNetworkTest.SocketErrorsResembleNoAnswerOfAPeer`, `RevokedLockTest.*`.
