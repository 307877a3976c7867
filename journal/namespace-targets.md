# The namespace against its targets

This continues [the threads of a manager](manager-threads.md). [The benchmarks](../docs/internals/benchmarks.md#the-namespace) have the current figures.

## The servers' space

400,000 files with names of 100 bytes took 470 MB of a server of 512 MiB. Three factors multiply:

| Factor | Why |
|---|---|
| About 360 bytes for a file in a snapshot, by the format | The name is in its entry and in its inode record, and each of its three keys has a size and a revision. |
| Up to 3 | While a snapshot is written, the previous one and a journal of that size still exist. |
| 2 | The mirror's group shares a server with the file's group. The three servers had 169, 269 and 463 MiB. |

Frames and snapshot blocks are now compressed with LZ4, which costs the main loop 1.5% of a create. The same test then peaked at 69, 115 and 61 MiB, and passed three of three runs.
Its names are mostly zeros. 10 million files with names of 20 bytes took 1.0 GB for each copy, journal included.

Compressing only the snapshots was rejected: a snapshot is due when the journal exceeds it, so they would have been written several times as often.

## Opens of a shared file

| Cost | Change |
|---|---|
| The main loop executed every open for writing, only to raise the file's revision. | The connection's loop executes it. The main loop raises the revision once for a batch, after checking that the file still has the same only link. Comparing the whole record would fail under `O_TRUNC`, where the times change all the time. |
| Each rank queried the stripe bound. | A query that was sent after an open began serves it. An open with `O_TRUNC` takes any. |
| Once the home group's server lagged by 100 ms, each client abandoned its query, sent another, and polled a further server for routes every 100 ms, each time on a new connection. | The query outlasts its opens and starts no polling. A request that is only slow gets as many sources of routes as it has had polls, and reuses them. |

The first two alone left the time unchanged, although the leader's main thread fell from 1.5 to 0.9 s. The servers' total CPU time showed why: 25 s in a phase of 3 s, of which the home group's server had 3 s.
That load feeds on itself, because it slows the server that the clients wait for. It explains the slow runs with `O_TRUNC`: one of 6.5 s had twice the servers' CPU time of the others, as the run of 15 s had.

I first suspected repeated proposals of the truncate. A log of three phases showed one missed confirmation in 3,252 transactions.
On an overloaded machine a second cause appeared: the leader missed its renewals, and the phase with that failover took 7.9 s instead of 3.1 s.

Suite `job-start`, in seconds; medians and ranges of three runs. The first two columns alternated, and the third ran later on the same kind of machine.

| 65,536 opens | Before (6ecddd6c) | The first two changes | All three (bfd32fb6) |
|---|--:|--:|--:|
| Of a new file | 3.3 (3.1-3.6) | 2.9 (2.9-3.2) | 0.94 (0.91-1.01) |
| Of an existing file | 2.7 (2.6-3.7) | 3.2 (3.2-3.3) | 0.96 (0.89-0.98) |
| With `O_TRUNC` | 4.3 (3.5-6.5) | 3.2 (3.0-3.3) | 1.75 (1.61-2.08) |
| On mounts without connections or leases | 3.4 (3.1-4.4) | 2.8 (2.7-3.3) | 2.6 (2.3-3.2) |
| Servers' CPU time for an open of an existing file, µs | 374 | 405 | 29 |

With `O_TRUNC` the home group's one thread is still the limit: with four threads in each server, that phase took 0.79 s (0.75-1.01).

## Creates

The main loop takes 19 to 24 µs for a create, and 100,000 a second need 10. Its inclusive profile:

| Part | Share |
|---|--:|
| Execution: the path 10%, the accounts 7%, the stored result 6%, the new records 5% | 33% |
| Rounds: frames, the row cache and RocksDB's batch | 15% |
| Six coroutine frames, which are cold when they resume, and the copies of the reply | about 20% |
| The allocator and its page faults | 12% |
| System calls | 6% |

So executing on other loops would remove at most a third, and the target needs requests that are batched from the socket to the frame. That is not built.
Two small changes are: a session's record says which requests can have a stored result, which saves a read, and an inode record is allocated once. Together they gave 35,800 creates a second (34,400-42,200) against 30,200 (27,500-34,600).

On a disk, a change waited for a follower's sync and then for the leader's. It now waits for the second follower instead if that is faster. The model has this step. It was not timed alone, and the rates of one process on a mount show no gain. Those of 16 and 64 processes rose by a fifth to a half since the earlier comparison, while CephFS's stayed.

## Results

With 64 servers and 3 managers on 32 virtual cores, medians and ranges of three runs. The rates and latencies through the client precede the third change of the opens.

| Target | Result | Bottleneck |
|---|---|---|
| 65,536 opens in 2 s, with and without `O_TRUNC` | 0.94 s; 1.75 s | |
| 32,000 small files in 2 s | 2.6 s (2.5-2.6) | The leader's main thread is busy for 1.9 s: a create, a close and their lease updates for each file. |
| 100,000 creates a second on 16 cores | 35,800 | The main loop; see above |
| 500,000 lookups a second on 16 cores | 322,000 (315,000-324,000); 283,000 (263,000-386,000) before | The clients share those cores. The leader needs 8.7 µs for a lookup, and a client about 20, a quarter of it in glibc's allocator. |
| Medians of 1 ms and 0.3 ms | 0.65 (0.64-0.79); 0.29 (0.29-0.34) | |
| A p99 of 20 ms during a checkpoint | Lookups 14 ms; creates 53 ms (28-56) | The wait for a core. With the managers and the caller on cores of their own: 1.5 ms, and 17 ms (13-25); 27 ms (18-27) with the lease. |
| Twice CephFS's rates | create 0.8 to 1.5 times, rename 0.8 to 1.9, unlink 0.9 to 2.6 | For one process, a create takes 4.1 ms, and a `stat` of the same path 1.8 ms: each component is a round trip, which CephFS's client caches. |
| `stat` 15 times as fast as in 0.4.0 | 1.73 ms (1.52-1.84) against 21.2: 12 times | Four round trips of 0.29 ms, and the kernel's. A cached answer would be a stale name. |
| With 10 million files, a failover in 3 s and a restart in 5 s | 1.8 s (1.7-2.3); 3.3 s (3.0-3.6) | 8 servers on tmpfs, at a load average of 50 from other work |
| 100 million files in 2 GiB | The cache alone, with accounts: 1,347 MiB, and 7.4 GiB on disk. It opens in 0.3 s. | One run. The leader of 10 million files peaked at 948 MiB, against 733 for its cache alone. |

After the loss of all managers' data with 10 million files, `ldfs manager recover` took 3 s, and the managers served 210 s later, on that loaded machine. 283,135 random lookups then found their files.

Not done: each shard of a server sends its own report of writes, with a reading of the manager's clock. That is about six requests a second from each server during a checkpoint.

## The managers' fault tests of 0.3.0

45 of the 57 cases pass unchanged. Eleven assume that names are in etcd, or in the servers' copy of it. Seven of those fail only a precondition, and pass without it.

| Test; cases | Why it fails | The project's test |
|---|---|---|
| `test_managers_refuse_an_outdated_backup`; 2 | A backup that lacks only names now catches up. | `BackupOlderThanARenameCatchesUp`; the refusal: `OutdatedAndEmptyServersAdmitNoOutdatedManager`, `BackupThatLacksARevocationIsRefused` |
| `test_mounting_the_current_disks_restores_the_managers`; 2 | Precondition: the same | `test_one_current_directory_ends_a_refusal` |
| `test_managers_start_in_any_order_after_a_recovery`; 1 | Precondition: the same | `test_running_outdated_manager_yields_to_a_recovery` |
| `test_recovery_does_not_need_removed_servers`; 2 | Precondition: the copy's file | `RecoveryNeedsNoRemovedServer` |
| `test_recovery_deletes_no_file_of_unmounted_disks`; 2 | Precondition: the copy's file | `RecoveryCountsAnEmptyDiskAsAbsent`, `RepeatedRecoveryAcceptsARemountedDisk` |
| `test_recovery_without_a_copy_finds_backfilled_files`; 2 | It deletes the copy's file, so the journal keeps the names. | `RecoveryWithoutAJournalFindsBackfilledFiles`, `test_recovery_without_the_journal_finds_the_files` |

The twelfth, `test_dead_client_without_locks_delays_new_locks_by_20_seconds`, passes on 0.4.0. With one of two servers down, a restarted manager now grants no lock, [by design](tests-audit-of-0.5.0.md).
