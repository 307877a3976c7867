# Trusting no byte of etcd's database

## Problem

etcd's database has no checksums. One flipped bit on one of three managers changed a stripe size or hid a
file, and a restart copied it to both good disks. A truncated database kept all managers down, because its
log was intact and won every recovery.

etcd 3.4.23's source shows three kinds of harm:

- A running member finds keys through an index in memory, so damage changes only the bytes of a record.
- Records go missing or come back only when a member loads a database: at its start, or from a snapshot.
- A comparison reads the revision from the damaged record. That member then applies a transaction that
  its peers skip, or the reverse, and afterwards every record on it has a valid checksum.

## Options

| Option | Verdict |
|---|---|
| Checksums alone | Finds neither missing records nor divergence. |
| Compare each answer, or `HashKV`, with a second member | Not built. It needs a third member to name the damaged one, and cannot verify a source while the others are stopped, or a sole manager. |
| A digest for each manager or hash bucket | Not built. Writers would rarely conflict, but etcd's revisions stay unverified, and large transactions still starve. |
| One head with the digest of all records, and conditions evaluated in the manager | Chosen. Commits are serial, so the revision is known in advance and the checksum covers it. One member can be verified alone. |

The first draft compared the head's value. A damaged head would have made that member skip commits. Whether a
key exists is decided from the index, so each commit instead requires a token named after the revision.

A manager that commits back to back would win every race against a larger transaction. So a conflict stores a
waiter key. The same key shows a member that skips commits: its waiter's revision is not below its head's.

A failed forced start used to leave the damaged log with a term raised by 1,000,000. A stored mark against
that would let a passing failure disqualify all three disks for good. The forced start now runs on a copy.

## Stale reads

etcd's linearizable read can be stale after a pause (etcd's issue 20418). With peers, every read now carries
a removal in its unused failure branch, which sends it through the log without raising the revision. The
stale read itself was not reproduced; the test checks that each read adds a log entry. Asking all three
members for their heads would avoid the sync, but needs the log anyway while one is down; it was not built.

## Space

etcd's quota applies to the file, and its alarm refuses the puts that a deletion needs too. Refusing growing
transactions in the store would fail a whole batch, deletions included. So the head counts the live bytes,
only creation stops at the limit, and etcd's quota is four times higher.

## What random damage found

A script flipped 1 to 30 bits in records, page headers, etcd's own buckets or the log, in a running or a
stopped manager, then changed files, restarted managers and listed through each. In 68 rounds no answer was
wrong. Three rounds took a minute. In the one that was examined, a manager could not join: the leader's file
was damaged where no current record lay, so it passed every audit, while each learner crashed on the snapshot.
The guess that verifying all records verifies the file was wrong. A joining manager now moves the leadership
after a damaged copy, and removes the former leader once a copy from another voter has worked. The next
56 rounds had no wrong answer, and the longest took 17 s.

The tests of a damaged log or snapshot on a stopped manager already passed before this work, at their seed:
such a log only looks shorter.

## Cost

Each change has one more local read, commits of different managers no longer overlap, and with peers each read
waits for a sync. A test with 10,500 changes, sent through three managers at once, took 76 and 81 s against
27 s before. Those are single runs under different unrelated loads. `bench/run.sh metadata` measures these
costs, and has not been run on an idle machine yet.

## Millions of files

Found by filling a cluster, which no test had done beyond 20,000 files.

| Finding | Fix |
|---|---|
| etcd visits every key of a range, whatever the limit. From about 5 million files the first page of the leader's scan timed out, blocked all other transactions, and was retried forever. At 7.6 million, release 0.2.0 stopped serving. | Each verification keeps every 4,096th key. A read with a limit ends at the next of those, and is repeated with a longer range if it is short. Ranges that start narrow and grow were rejected: inode numbers have gaps, so the first range that is not empty can hold everything. |
| A compaction walked the index for 30 to 36 s at 10 million keys, every 3 minutes. A verification took longer than those 3 minutes, so on a running cluster its revision would be compacted. | The leader compacts, and keeps 0.5 s of history for each MiB of metadata. |
| Servers spent half of their time in `fallocate`, which visited the whole recovery journal for every fourth record (tmpfs). | The preallocation grows by 1/64 of the file. |
