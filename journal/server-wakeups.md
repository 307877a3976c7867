# Fewer wakeups and disk writes for each record

**Problem.** On servers with 4 cores and a real disk, a 47,008-byte record in lists cost 280 µs of CPU time, and 526 µs among 331
servers; as many bytes of 1 MiB writes cost 150. A shard there gets about one record each millisecond, so each record has its own
disk write and about eight thread wakeups.

## Delayed disk writes

| Question | Options | Choice |
|---|---|---|
| How long may a bulk record wait? | A constant; a part of its call's age | An eighth of the age, from 2 to 10 ms. A constant would add 10 ms to a lone list of three ranges, and bound a rank with a window of 8 MiB to 800 MiB/s. The backup gets the age already. |
| When does the wait end? | After the delay; at a multiple of a period | The latter, so that the shards of a disk share a journal commit, a flush and a wakeup. |

## Loops that share a thread

A loop's epoll descriptor is readable when the loop has work, so another loop can watch it like a socket and run its iterations.
No shard or connection notices the move. The main loop measures each thread's busy time and decides.

| Question | Options | Choice |
|---|---|---|
| How does a loop change threads? | A pool whose threads take any ready loop; the sender runs the receiver; explicit moves | Moves. A pool must wake or poll to notice a backlog, and the second saves only two of eight wakeups. |
| What about a job that starts on an idle server? | One interval for all cases; a shorter one after idleness | 2 ms after idleness. Under load, one batch can keep a thread busy for longer than that. |
| Several disks? | | No sharing. On older kernels a submission to a frozen file system blocks, and would stall the other disks' shards. |

## Commit notices

Among many servers a link carries a record only every few tens of milliseconds, so each record had its own commit notice. With its
wakeup, such a small message costs about a tenth of the record. The notice of a queued bulk record now waits for the link's next
record. With 12 servers, the sends for each record fell from 2.64 to 2.18; a limit of 20 ms instead of 100 removed only 0.2.

A backup that survives without a spare serves only the records whose notices it has. So small clusters, whose links are busy anyway,
delay none.
