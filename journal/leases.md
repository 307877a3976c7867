# Leases, unlinked files and locks

## Problem

Rotating a checkpoint broke a restore that was reading it, and programs that lock a file did not run. Both need to know
which clients are alive and what they have open. 4,000 idle clients must cost no etcd writes, opens must not get slower,
and I/O on open files must still need no manager.

## Where the state lives

The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| An etcd key for each open file and lock | Every open for reading and every close becomes a write, and etcd leases expire during an outage of the managers. |
| Each manager tracks its own clients | An unlink must ask all managers, and a client's liveness must move between them. |
| Locks at the primary of a file's first group | Every failover and rebalancing would need a grace period. |
| **Memory of the leader; only lease ids in etcd** | Chosen. Two writes in a client's life. |

A new leader reads the ids, and grants and deletes nothing until each lease has been reclaimed or has expired. Without the
ids it would always wait a whole lease, and could not refuse the reclaim of a lease that had expired. Expiry counts
confirmed one-second steps, not elapsed time, so a paused manager or a lost quorum expires nothing.

Other managers forward to the leader. Redirecting would cost each of 4,000 clients up to two more handshakes.

## Unlink

The first plan kept the deletion record and only delayed it. That is wrong: a leader can announce a deletion and die,
its successor accepts a late holder, and a restarted server then serves the file as zeros. So the decision is a
transaction of its own, after the reply to the unlink. Until then the entry lives outside all directories, and `fstat` and
`fchmod` work without new code.

Registration is a request after the open, overlapped with loading routes and fences. A deletion can pass between the two.
The leader remembers 10 s of deletions, and the client repeats such an open. With `O_CREAT` that creates the file again.

## A holder that has lost its lock

Fencing at the servers would put lease state on the write path and in the log. It is not needed: a caller without a valid
lease counts as dead, so the existing fences and tickets keep its write from replacing the next holder's. The client's
validity ends one ticket lifetime before the lease. A check after the call turns a late success into an error.

With clocks alone, I/O on a locked file would stop after 15 to 20 s without managers. HDF5 locks every file, so that would
break the promise that open files outlive the managers. The client cannot tell an outage from its own partition, so it needs a
third party:

| Witness | Result |
|---|---|
| A majority of servers | Needs agreement on a changing set of servers. |
| The map revision in each reply | Changes for other reasons, and shows the loss only after a write has been applied. |
| **The size of a file in group 0** | Chosen. The leader truncates it before it takes locks away. It is replicated and linearizable with no new server code. |

The cost: a dead client's locks stay while group 0 is not writable. Deletions do not wait for the marker, because a full
group may need them to become writable.

## Found while building

- The kernel sends `RELEASE` after `close` has returned, so a nonblocking lock on another node could fail after a barrier.
  A nonblocking request therefore queues for 50 ms. That also removed the only request that was not idempotent.
- A leader that was cut off from etcd kept renewing leases that its successor was about to expire. It now sends its
  clients away after an eighth of a lease.
- `ldfs manager recover` forgets all leases, so it stores one that nobody reclaims, which forces a whole grace period.
- `ldfs bench` exited without ending its leases, and each removal of its file then took 20 s. `exit` now ends them.

## Cost

An idle 32-core machine, 4 servers and 3 managers, three alternating runs. The reference is the same commit with lease
requests and ordered pieces disabled. Medians and ranges, in seconds:

| Measure | Reference | With leases |
|---|---|---|
| 2 GiB checkpoint of 256 writers on tmpfs (12 values) | 0.89 (0.65-1.44) | 0.77 (0.65-1.24) |
| 4,000 clients open, write a byte and close (9 values) | 1.12 (0.90-1.41) | 1.28 (1.07-1.83) |
| 4,000 processes on 32 mounts open one HDF5 file | | 0.74 (0.74-0.95) |

The opens pay for two more requests for each client, and each lease had its own etcd key. Now 64 leases share a key:
4,000 opens, 64 at a time, made 2,402 puts of all kinds, where the leases alone had needed 4,000. The gain in time was not
measured. Not tried: creating the lease in the request and transaction of the open.

On a loaded machine, 4,000 idle clients with a lock each raised the three managers' CPU time from 0.075 to 0.13 cores.
etcd's puts stayed at 12 a second. The leader confirms its term with one read a second, whatever the number of leases.

## A lock that outlives `close`

The kernel sends `FLUSH` during every `close`, but `RELEASE` only after the last has returned. A nonblocking `flock` on another node waited 50 ms for that
release, and failed if the holder's path to the leader was slower.

| Option | Result |
|---|---|
| Release at `FLUSH` | Wrong for a duplicated or inherited descriptor. |
| Wait longer at each conflict | Every real conflict pays, and a slower path still fails. |
| The leader asks the holder at each conflict | Exact, but a dead holder would block nonblocking requests for its whole lease. |
| **`FLUSH` marks the lock as closing, and waits for the leader** | Chosen. Only a request that meets such locks alone waits, for up to 5 s. The mark ends after 250 ms. |

A `close` of a locked descriptor now costs one request. An `fcntl` lock ends at `FLUSH`, which now waits for that too.
