# One server process on all cores and disks

A 30 s checkpoint needs 2.5 GB/s into each server. One event loop with [socket threads](performance.md) took
1.0 to 1.5 GB/s, 0.32 of the traffic model on the same cores.

## Structure

| Question | Options | Choice |
|---|---|---|
| What is a server in the map? | A shard: no merged replies, but 512 servers and 8,192 groups. A host: lost-disk rules, eviction and space for each disk inside the manager. A disk. | A disk. The manager did not change. |
| Do sockets and shards have separate threads? | Separate: every record changes threads twice, even on one core. Shared: each loop has both. | Shared. Six of each were no faster than eight shared (2,479 against 2,508 MiB/s). |
| How does a record reach the backup's shard? | One connection for each host, with a queue and credit for each shard. One for each pair of shards. | Pairs. Among 64 servers, nearly every group has its own partner anyway. The first frame header names the shard, so the socket moves to that loop before the handshake. |
| How does a primary learn the backup's shard count? | The server's map entry, which can be older than the group's. The member. | Five bits of the member's boot id, so no stored format changed. |
| How do shards share space? | Fixed parts: one busy group fills its shard early. A shared allocator: a lock on the write path. | Each counts its files and 1/N of the free space. The sum is exact, and one shard can still take all but the reserves. |
| What about a 0.1.0 directory? | Split it on upgrade. Keep it. | It stays one shard, with its sockets on all loops. |

The disks of a host share each client's connection, so a stalled disk could hold all request memory. It may hold
three quarters; further requests get `EAGAIN`. With `fsfreeze` on one of four disks under a checkpoint, no write
failed, and the longest loop iteration was 80 ms on a loaded machine.

## Measurements

Idle 32-core AMD EPYC virtual machines, which also ran the clients. "tmpfs": 2 servers, 256 writers, 4 GiB, and
0.5 GiB of 4,700-byte records. "Disk": 4 servers on one virtio disk, 2 GiB. Rates are in MiB/s, and CPU is the servers'
time in s/GiB. A variant ran once unless it has a range, so differences below 5% mean nothing. Each row differs from
the first of its table in one thing.

| tmpfs, first series | Checkpoint | CPU | Restore | 4,700 bytes |
|---|--:|--:|--:|--:|
| 8 loops, 8 shards, io_uring | 2,275-2,513 | 6.6-6.9 | 4,500-5,195 | 462-676 |
| Worker threads instead of io_uring | 2,500 | 6.7 | 4,908 | 722 |
| Transfers on the loop | 2,781 | 5.5 | 4,782 | 813 |
| 4 shards; 2 shards | 2,063; 1,711 | 5.7; 4.5 | 4,032; 3,838 | 570; 446 |
| 4 loops and 4 shards | 2,086 | 4.7 | 3,922 | 514 |
| 12 loops | 2,563 | 6.7 | 4,859 | 638 |
| Polling every 100 µs instead of wakeups | 2,435 | 6.5 | 4,821 | 561 |
| jemalloc's thread caches instead of the buffer pool | 2,489 | 6.4 | 5,157 | 635 |

| tmpfs, second series | Checkpoint | CPU | Restore | 4,700 bytes |
|---|--:|--:|--:|--:|
| Transfers on the loop without a staging copy; batched link | 2,870-2,946 | 5.2 | 4,671-4,937 | 717-818 |
| io_uring and the staging copy | 2,294 | 7.0 | 4,937 | 659 |
| No batched link (kept) | 2,858 | 5.3 | 4,667 | 750 |
| 12 loops and shards; 16 | 2,928; 2,759 | 5.7; 6.1 | 4,287; 4,388 | 645; 619 |
| Spinning before sleeping, for 50 µs; for 200 µs with yields | 2,758; 2,923 | 5.6; 5.5 | 4,595; 4,921 | 703; 740 |
| Loops pinned to cores | 3,058 | 5.1 | 4,734 | 766 |
| `SCHED_BATCH`; 16 jemalloc arenas | 2,834; 2,908 | 5.3; 5.2 | 4,813; 4,822 | 761; 738 |

| Disk, first series | Checkpoint | CPU | Restore | Its CPU |
|---|--:|--:|--:|--:|
| 4 loops, 4 shards, io_uring | 1,047-1,079 | 4.2-4.5 | 2,516-2,788 | 2.8-3.0 |
| Worker threads instead of io_uring | 1,072 | 4.7 | 2,404 | 3.7 |
| 1 shard | 1,174 | 3.1 | 2,413 | 2.4 |
| 2 loops and 2 shards | 1,151 | 3.3 | 2,830 | 2.0 |
| 1 loop and 1 shard | 1,106 | 2.5 | 2,320 | 1.5 |
| Polling every 300 µs; every 1 ms | 1,031; 1,000 | 4.5; 3.8 | 2,398; 2,198 | 2.7; 2.2 |

- **Transfers on the loop** gain 25%, but only on tmpfs, where io_uring hands every transfer to a kernel thread. A
  record then takes one CPU copy, as it does on a disk and in the traffic model. A real disk gains nothing from it.
- **io_uring** saves a fifth of a restore's CPU time on the disk, and no time. Sockets stay on epoll: in the profile,
  entering the kernel is about 1%, while the TCP stack and the wakeup, which a ring would not save, are the cost.
- **The batched link** held records and commit notices while the backup had twice as many to work on. I expected it
  to save a quarter of the sends. It gained 2%, and nothing on the disk, where a link has only about five records in
  flight. It also delays commit notices. Dropped; [this patch](experiments/batched-replication-link.patch) has it.
- **Wakeups** are 21 to 28% of the profile, yet neither spinning nor timed polling helped. The rest is flat: each
  stage handles one to three records with cold caches. [This patch](experiments/server-threading.patch) has the switches.
- **Pinning** may gain 4%, but is wrong as a default on a host that runs anything else.
- **Threads cost CPU time.** The same checkpoint takes 2.5 s/GiB on one loop and 4.3 on four, because batches shrink
  and records change cores. So the default is at most 8 loops for a disk, divided among a local cluster's servers.
  Running several loops on one thread under light load would save part of that; it was [not built](server-cost-per-record.md).

## Against 0.1.0

Default settings, three alternating runs each; median and range. The host took CPU time from the second and third
run of the new code (49 and 111 s of waiting, against under 1 s for 0.1.0), so its best run is the undisturbed one.
The tmpfs runs wrote 8 GiB, and those on few cores 1 GiB.

| Measure | 0.1.0 | Sharded | Against the model |
|---|--:|--:|--:|
| tmpfs checkpoint | 1,543 (1,478-1,594) | 3,093 (2,100-3,283) | 0.66 (0.58-0.70) |
| Restore | 2,544 (2,174-2,699) | 3,755 (2,430-4,830) | 0.80 (0.67-1.03) |
| 4,700-byte records | 373 (313-385) | 700 (423-868) | 0.64 (0.45-0.65) |
| Checkpoint of 4,000 writers, 12 GiB | | 2,487 (2,345-3,006) | |
| Checkpoint with 1 core for each server | 663 (645-682) | 642 (534-656) | |
| With 2 cores | 902 (827-927) | 941 (803-971) | |
| With 4 cores | 982 (899-1,003) | 1,343 (1,183-1,435) | |
| Restore; 4,700-byte records, with 1 core | 1,687; 242 | 1,574; 185 | |
| Disk checkpoint | 1,125 (1,038-1,239) | 1,092 (1,065-1,120) | |
| Its CPU time | 2.7 (2.7-3.0) | 3.5 (3.4-3.6) | |

The checkpoint missed its target of 0.75: the 16 loops take 5.0 s/GiB, where the model's 16 threads take at most 3.5.
The CPU time on the disk should have fallen by 45%, and rose by 30%. `threads = 1` brings it back to 2.5 to 2.7.
