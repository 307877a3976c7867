# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. An
entry describes the code of its time; [the internals](../docs/internals/README.md) describe today's.
The reviews and independent checks that entries mention were made by models that had not written the code.
[bugs/](bugs/) has a note for each fixed or known bug, named after its id or that of a related bug. [The known issues](../docs/known-issues.md) say which are open today.
[experiments/](experiments/) has the patches of designs that were measured and not adopted.

## Ordering and replication

- [Appends](append.md)
- [A choice between two backups](backup-choice.md)
- [One rule for write conflicts](conflict-rule.md)
- [Ages that survive a change of members](copied-ages.md)
- [`ESTALE` from congestion](delayed-connections.md)
- [Epoch changes, coverage and read-only epochs](epoch-change.md)
- [File transactions](file-transactions.md)
- [Transactions under load](transactions-under-load.md)
- [Times of records in the log](record-times.md)
- [The open of a shared file](shared-open.md)
- [Opens with `O_CREAT` from 1,024 ranks of one node](creating-opens.md)
- [Planned moves, and when a piece is late](handover.md)

## Data path and flow control

- [Where the time of a 2 TB checkpoint goes](where-the-time-goes.md)
- [Holding the rate of a long checkpoint](long-checkpoints.md)
- [The data path on 64 separate servers](64-servers.md)
- [One request for the records of a node's ranks](combined-writes.md)
- [Fair shares between jobs](fair-shares.md)
- [The loss of a rack among 1,024 disks](rack-loss-at-1024-disks.md)
- [Bounding reads, scans and applied tables](bounded-reads.md)
- [The client's data path](client-data-path.md)
- [A client for each busy loop of a mount](client-pool.md)
- [Early replies, and the servers of a mount's I/O threads](early-replies.md)
- [A mount that keeps up with a node's ranks](client-io-loops.md)
- [Remove the `direct` payload route](direct-route-removal.md)
- [The grant window under 32,000 ranks](grant-window.md)
- [One request for each group of a list](group-requests.md)
- [Sends without a copy in the C library](library-zero-copy.md)
- [List I/O](list-io.md)
- [The index under scattered insertions](scattered-insertions.md)
- [Batches and flow control](pipeline.md)
- [A window for each group, and grants for sparse clients](replication-window.md)
- [The server's cost for each record](server-cost-per-record.md)
- [A short path for a conflict-free record](short-path.md)
- [Fewer wakeups and disk writes for each record](server-wakeups.md)
- [One server process on all cores and disks](sharded-server.md)
- [Receiving 47 KB frames from 4,000 connections](transport.md)

## Storage

- [Compaction under load](compaction-under-load.md)
- [What checkpoints and restores cost on a disk](disk-costs.md)
- [Log writes from the receive buffers](zero-copy-log-writes.md)
- [A server that touches each written byte twice](server-copies.md)
- [The doubled p99 on one disk](p99-on-one-disk.md)
- [Fewer messages among many servers](server-messages.md)
- [A server's packets and wakeups among many servers](server-packets.md)
- [Restores without a copy, verified by the client](client-verified-reads.md)
- [The choice of a replica for reads](replica-selection.md)
- [The roofline and the modelled device](roofline.md)
- [Errors of a disk](disk-errors.md)
- [Index compaction on a full disk](index-compaction.md)
- [A server that misses an unlink](missed-deletions.md)
- [Space after rebalancing](space-after-rebalancing.md)
- [Full and unequal servers, and lost credit](space-and-credit.md)
- [The extent index, checkpoints and space](storage-index.md)
- [The log: format, batching and reads](storage-log.md)

## Failure detection and placement

- [Servers and links that barely work](health-model.md)
- [Health rules for saturated links](health-rules.md)
- [A client's link that loses packets](client-packet-loss.md)
- [Consecutive checkpoints under random faults](consecutive-checkpoints.md)
- [Unequal servers and disks that stall](stalling-disks.md)
- [The targets for faults, shares and rebuilds, on an idle machine](done-when-on-links.md)
- [Control by capacity](capacity-control.md)
- [The control on noisy, saturated hosts](control-on-noisy-hosts.md)
- [Failure detection and eviction](failure-detection.md)
- [The cluster map in etcd](placement-state.md)
- [Proportional control of slow servers](slow-servers.md)
- [Silent servers, broken links and TCP backoff](stalls-and-broken-links.md)
- [The target table](target-table.md)

## Managers, names and leases

- [Access times](access-times.md)
- [Trusting no byte of etcd's database](etcd-integrity.md)
- [Restarting etcd members safely](etcd-launcher.md)
- [Leases, unlinked files and locks](leases.md)
- [Recovery of the managers' data from the servers](manager-recovery.md)
- [The servers report writes, and the managers order them](modification-times.md)
- [Usage and quotas](usage-and-quotas.md)
- Parity: [cells](parity-cells.md), and [replacing a file's copies](parity-files.md)
- [Namespace transactions](namespace.md)
- [The namespace journal](namespace-journal.md), and [its review](namespace-journal-review.md)
- [The threads of a manager](manager-threads.md), and [the namespace against its targets](namespace-targets.md)
- [The namespace's keys, cache and migration](namespace-format.md)
- [Only the leader changes the namespace](leader-only-changes.md)
- [Managers after many epoch changes, on 1,000 machines](restart-at-scale.md)

## Mount, preload library and MPI-IO

- [Where the mount and its libraries fall short of the guarantees](client-exceptions.md)
- [Libraries that bypass `ldfs run`](bypassed-libraries.md)
- [`fallocate` checks the free space, and `mknod` creates regular files](fallocate-and-mknod.md)
- [`SEEK_DATA` and `SEEK_HOLE`](holes.md)
- [Small files and netCDF redefinitions without a cache](serial-calls.md)
- [Errors that the layers above the client hide](hidden-errors.md)
- [Probing the kernel instead of comparing its release](kernel-probes.md)
- [The mount and the kernel's cached size](mount.md)
- [The cost of a record between a rank and its socket](mount-handovers.md)
- [MPI-IO inside ldfs](mpi-io.md)
- [Refusing MPI ranks that lack the preload library](mpi-ranks-without-preload.md)
- [Serial netCDF's buffer](netcdf-buffer.md)
- [Attaching to a mount: versions and containers](preload-attachment.md)
- [The preload library](preload-library.md)
- [A sliding window from the rank](preload-window.md)
- [Recognizing an append by the cached size](sentinel-size.md)
- [Shared mappings and later writes](shared-mappings.md)
- [One shared-memory queue between ranks and the mount](shared-memory-queue.md)
- [Requests that the mount cannot interpret](untraceable-callers.md)
- [A preloaded `write` is one system call](write-at-the-file-offset.md)

## Access control

- [POSIX ACLs](acls.md)
- [Review of the fields that clients supply](client-input.md)
- [Revocation, expiry and key rotation](credential-lifetime.md)
- [Keeping one credential from stopping the others](credential-quotas.md)
- [Callers whose supplementary groups the mount cannot read](unknown-groups.md)

## Protocol, packaging and operation

- [The allocator of the client archive](client-archive.md)
- [The cluster job, and lists in the benchmark](cluster-job.md)
- [An extensible wire format](extensible-wire-format.md)
- [The feature level](feature-level.md)
- [Ports and processes of local clusters](local-clusters.md)
- [Where `ldfs top` gets its figures](top.md)
- [`put -r` and `get -r`](tree-copy.md)

## Tests and checks

- [System tests that failed only now and then](intermittent-tests.md)
- [Tests that assert no duration](tests-without-durations.md)
- [The time of a cold CI run](build-time.md)
- [Checking atomic truncates and the overtaking window](checking-atomic-truncates.md)
- [The fault driver](fault-driver.md)
- [The history checker](history-checker.md)
- [Tests that failed without a fault of the system](intermittent-tests.md)
- [Independent check of the promises](promise-check.md)
- [Recording histories across hosts](recording-across-hosts.md)
- [Deterministic simulation](simulation.md)
- [Audit of some tests that release 0.6.0 changed](tests-audit-of-0.6.0.md)
- [The independent black-box tests on 0.6.0](independent-tests-and-0.6.0.md)
- [Audit of the tests that release 0.5.0 changed](tests-audit-of-0.5.0.md)
- [Tests that became weaker since 0.3.0](tests-audit-of-changed-tests.md)
- [Sanitizer clusters starved beside the other test stages](tests-starved-sanitizer-clusters.md)
- [The mount under ThreadSanitizer](tests-under-thread-sanitizer.md)

## Measurements and reviews

- [What the fixes of 0.6.0 cost](cost-of-the-0.6.0-fixes.md)
- [The baseline](baseline.md)
- [Design review of the whole tree](design-review.md)
- [One-machine figures of the pipeline](list-figures.md)
- [Checkpoint throughput and one server's ingest rate](performance.md)
- [What we took from Lustre, DAOS and OrangeFS](prior-art.md)
- [The figures of the releases](release-figures.md)
- [The data path against release 0.4.0, end to end](data-path-against-0.4.0.md)
- [Throughput on separate machines, and the default payload route](separate-machines.md)
