# Compaction under load

Unless stated otherwise, figures are from single runs of 4 servers on one shared, overloaded machine. The disks are small, so the
reserve and the low-space threshold take 10% or more of each.

## Overwriting one file at 80% full

On 512 MiB disks the first 50 interleaved checkpoints wrote 1.25 bytes per stored byte. The compactor
ignored the dead segments that the next index checkpoint was about to free, and now counts them as available.
The gain of that alone is not isolated, because the machine's load matters more:

| Workload, after the change | Bytes written per stored byte |
|---|---|
| Interleaved ranks | 1.05 to 1.09 in 12 rounds |
| The same, while the load average rose from 120 to 300 | 1.17 to 1.49 |
| One contiguous block per rank, with another rank count each time | 2.6 |
| Four rotating files, the oldest deleted (before the change) | 1.03 |

A segment holds what the ranks wrote at one moment. It dies without copying only if the next checkpoint
overwrites those records at about one moment too. Ranks that drift apart, presumably the cause of the second
row, or blocks that move break this. The log cannot avoid it without rewriting sectors in place.

All 100 rounds together wrote 2.1 bytes per stored byte, and the last ten ran at 39% of the first.
The likely cause is the applied tables: a session that has ended keeps one entry per group for an hour. 4,000 such
sessions left 10.7 MiB on each server after their file was deleted. The suite has 17,750 within that hour, so about
48 MiB of the 68 MiB that the data and the reserve leave on a 512 MiB disk. The cost does not grow with the disk.

Since `7734101`, entries expire after 15 s while the tables exceed 1/256 of a nearly full disk, and incremental blobs are
merged without rewriting the table. On an idle machine the 100 rounds then wrote 1.110, 1.124 and 1.132 bytes per stored
byte, and the last ten ran at 1.06 to 1.11 of the first. That still misses the target of 1.1. The two changes were not
timed separately, nor alternately with the old code, so the idle machine may account for part of the gain.

## Starvation while space is scarce

Zipf overwrites at 70% full on 256 MiB disks wait for compaction (2.8 bytes written per stored byte). The median
write took 25 ms, but the longest 4 s. A primary woke its groups in the order of their ids, so the
first ones took all the freed space.

| Variant, run side by side | Longest write in three periods of 4 s |
|---|---|
| Fixed order | 3.7, 4.1, 4.0 s |
| Rotating start (kept) | 1.7, 1.4, 2.2 s |
| Rotating start, and credit granted every 5 ms in place of 50 ms | 1.1, 1.7, 2.4 s |

The short periods hid most of it. In periods of 25 s the longest writes took 12, 9 and 18 s in the fixed order,
and 2.6, 1.6 and 4.9 s with the rotation.
