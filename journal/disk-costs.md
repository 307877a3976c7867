# What checkpoints and restores cost on a disk

Release 0.2.0 missed two targets: the servers' CPU time (3.15 s/GiB against 2.2) and the cold restore (0.76 of fio against 0.85).
Nobody had measured a cold restore in lists.

Unless noted, figures are of `bench/run.sh disk-costs` on an idle virtual machine with 32 AMD EPYC cores and one virtio disk: 4 servers
with 2 shards each, 4 GiB. Each variant changed one thing and ran three times, in turn with the others. The disk slows down as it is
written, so rates within 10% mean little. *Amplification* is the bytes read from the disk for each byte restored. A lone record has 1.09,
because it covers partial blocks.

## Cold restore by 100 synchronous readers

| Variant | MiB/s | Amplification |
|---|--:|--:|
| 0.2.0's rules | 1,519; 1,880; 1,698 | 1.20; 1.17; 1.31 |
| No reads from backups | 2,151; 2,168; 2,300 | 1.05; 1.04; 1.04 |
| A latency estimate that rises by 1/8 and falls by 1/2 (kept) | 2,149; 2,189; 1,868 | 1.05; 1.04; 1.20 |
| That, and gaps of 64 KiB in a merged read instead of 16 | 2,075; 2,154; 2,351 | 1.11; 1.09; 1.09 |
| That, without read-ahead | 1,447; 1,461; 1,663 | 1.09 |

With the new estimate, about one restore in four still had the high amplification. The likely cause is a feedback loop: a diverted read wastes a
prefetched chunk, the primary runs out of read-ahead credit, and its misses divert more. So the margin also rose from 2 to 5 ms, above
the cost of a miss; that change was not timed. The first row always ran first, directly after the checkpoint, which may have added to its loss.

## Cold restore in lists

256 ranks write and 190 read, in lists of 178 records. The neighbours of a record are read seconds later, long after the cache has dropped them.

| Variant | MiB/s | Amplification | Server CPU, s/GiB |
|---|--:|--:|--:|
| 0.2.0's rules | 1,749; 1,688; 1,745 | 1.33; 1.33; 1.32 | 2.34-2.39 |
| Read-ahead needs 95% hits instead of 80% (kept, as 94%) | 1,846; 1,938; 1,817 | 1.19-1.20 | 2.19-2.35 |
| No read-ahead | 1,887; 1,831; 1,763 | 1.07 | 2.19-2.43 |
| That, and 64 reads in flight instead of 16 (kept) | 2,072; 1,930; 2,141 | 1.07; 1.23; 1.07 | 1.85-2.04 |

On a loaded machine 0.2.0's rules reached 1.75. The server cannot recognize a list: among hundreds of servers, each gets one piece of it.
So the client marks the piece. One server on 4 cores then restored 6 GiB to 520 ranks with an amplification of 1.09 and 226 MiB of memory.
Later runs showed a backfill during some restores after a checkpoint in lists, which probably explains the 1.23.

## Small writes of several shards

Each durable write to a preallocated file also commits ext4's journal, and the shards of a disk queue for those commits.
Suite `light-load`: 2 servers with 4 shards each; records per second.

| Variant | 1 writer, 47,008 bytes | 32 writers, 4,700 bytes | 32 writers, 47,008 bytes |
|---|--:|--:|--:|
| No change | 1,030-1,273 | 16,465-20,729 | 10,150-11,903 |
| Two partial batches in flight | 1,049-1,257 | 14,748-17,157 | 9,255-9,898 |
| 1 MiB of zeros ahead of every small batch | 1,083-1,387 | 17,550-21,307 | 8,093-10,536 |
| No change, second series | 1,087-1,231 | 17,239-18,040 | 10,756-12,104 |
| 1 MiB, only below 40 MiB/s for each shard | 1,140-1,306 | 19,202-21,213 | 11,430-11,945 |
| The same with 512 KiB | 1,237-1,367 | 18,860-21,064 | 11,118-12,655 |

The last row raises one writer's p99 from 1.8-2.0 to 2.0-2.3 ms, and doubles the bytes written under a light load. A fixed rate limit then
failed the simulator's slow disks, where one write of zeros took 100 ms. `LogZeroer` therefore starts with 32 KiB, and measures what
share of the disk's time the zeros take. That final form was not timed on an idle machine; on a loaded one it was within the noise of 0.2.0.

The new timing also exposed an old livelock: compaction copied a segment of single bytes forever, because the padding of the copy
counted as enough garbage again.

## CPU time of a checkpoint: still missed

Server CPU time in s/GiB with 256 synchronous writers, as the change against the unchanged run of the same round.

| Variant | Change | Verdict |
|---|---|---|
| Nontemporal stores in the staging copy | -3%, -5%, -6%, -7%; +5% and +6% in two rounds with a contended host | Kept. With lists: +4%, -5%, +1%. |
| Staging buffers of one size | +4%, -6%, +3% | No gain |
| Batches of 1 MiB; of 4 MiB | +7%, -2%, +13%; 0%, -6%, +2% | 2 MiB stays |
| Index pages of 256 extents | 0%, +1%, +6% | No gain, also with lists |
| A loop with a large write in flight [waits only for the disk](experiments/wait-for-the-disk.patch), for 0.4 ms | -2%, -14%, -12% | Dropped: lists were 18 to 34% slower |

Writing straight from the receive buffers would save the rest of the copy, about 7%. It was not built: each payload would need up to 511
bytes of padding to match its address, and the log's layout would depend on pointer values, which the simulator cannot replay.

The store is too small a part to reach 2.2. With lists on tmpfs, all of its own code takes about 9% of the servers' samples: the index 3.5%,
the applied table 2%, appends and batches 3%, mostly in cache misses. An 8-way search of a page with prefetches did not lower its share.
The kernel takes 65 to 70%, mostly for TCP, wakeups and copies.
