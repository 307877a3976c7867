# Namespace transactions

## Problem

Any of three managers must serve names with etcd as the only state. 4,000 ranks open one path at once, and Open MPI then
creates and unlinks 12,000 files in one directory. At a few milliseconds per transaction, one transaction per request, or
one read per path component, is far too slow.

## Decision

An operation is an ordinary function over a view of cached keys. A batcher runs all waiting operations in order, and sends
one transaction with the comparisons and writes of those that modify and the reads of the others. The cache only predicts
which keys are needed, so it needs no invalidation. In the simulator, 4,000 opens with `O_CREAT` through three managers take
fewer than 60 transactions (a test asserts it).

Options rejected by reasoning, without being built:

| Option | Why not |
|---|---|
| One leading manager with an authoritative cache | Lookups would still need an etcd round to prove leadership, and failover would wait for an election. |
| Attributes in an inode key | Two dependent reads per path component instead of one. |
| Directory times in the directory's entry | Every create would conflict with every other manager's. They are a separate key, written without being read; `rmdir` compares it instead of a range. |
| One inode counter | A manager that commits back to back starves the others. |
| Inode blocks in memory | Restarts and unknown outcomes leave gaps, and each gap is one more interval in the deleted set. Blocks in etcd waste none. |
| A result key per request | Needs a removal per request too. One key per session is pruned by the low-water mark as it is written. |

Two managers can still contend for one key. After six conflicts the request gets `EAGAIN` and its client moves on, so the
contending clients end up on one manager.

A failed resend stores its error too. Otherwise `mkdir` could return `EEXIST`, the directory be removed, and the held first
attempt create it again.

## JSON gateway or gRPC

12,000 creates and unlinks through 128 mounts, one manager. The 32-core machine was shared, at a load average of 90 to 100,
so only the CPU times mean much. One run each, back to back:

| Transactions as | etcd CPU | Manager CPU | Elapsed |
|---|---|---|---|
| JSON through the gateway | 11.8 s | 5.6 s | 13.3 s |
| Protobuf over gRPC (libcurl HTTP/2, protozero) | 6.5 s | 4.7 s | 10.7 s |

With gRPC and three managers: 9.3 s on 128 mounts and 19.4 s on 32. The kernel holds the directory's lock across the lookup
and the create or unlink, so a mount runs four transactions in sequence for each name, and each first waits for the one in
flight. Not tried: a second transaction in flight for lookups.

At a load average of about 20, with one manager, three runs each: 5.2, 5.6 and 7.0 s through 128 mounts, which misses the
goal of 5 s; 3.1 s from 4,000 library clients; and 1.2 to 1.3 s for their 4,000 opens with `O_CREAT`, connecting included.

On an idle machine, with three managers and the check for two voters after each transaction, the 128 mounts took 4.51, 4.88 and
5.02 s at `a38d918`. There is no margin, and a second transaction in flight remains the next thing to try.

The first gRPC version kept HTTP/1.1 for the JSON calls, and no cluster started until both used HTTP/2; libcurl apparently
reused the HTTP/1.1 connection for gRPC.

## Long ranges

etcd 3.4 visits every key of a range, whatever the limit, so paging to the end of a range is quadratic. A listing of 60,000
entries visited each key 117 times, and its transactions were those of all other requests. Hashed keys would have needed a
migration and lost the order by name. `RangeCursor` instead limits each read to the common prefix of the previous page, and
widens it after a short page; a test asserts fewer than 20 visits per key. Listings also got their own batcher.

A new leader read the whole set of deleted inodes, in the same quadratic way, and sent it to every server before its first
failover. It now uses at once the servers that report having the set. Merging sets one interval at a time was quadratic too: the
scenario with 500,000 intervals did not end in 80 s until the store merged whole sets, and then took about 4 s.
