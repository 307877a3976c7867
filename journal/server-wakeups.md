# Fewer wakeups and disk writes for each record

**Problem.** On servers with 4 cores and a real disk, a 47,008-byte record in lists cost 280 µs of CPU time, and 526 µs among 331
servers; as many bytes of 1 MiB writes cost 150. A shard there gets about one record each millisecond, so each record has its own
disk write and about eight thread wakeups.

## Delayed disk writes

| Question | Options | Choice |
|---|---|---|
| How long may a bulk record wait? | A constant; a part of its call's age | An eighth of the age, from 2 to 10 ms. A constant would add 10 ms to a lone list of three ranges, and bound a rank with a window of 8 MiB to 800 MiB/s. The backup gets the age already. |
| When does the wait end? | After the delay; at a multiple of a period | The latter, so that the shards of a disk share a journal commit, a flush and a wakeup. |
