# Keeping one credential from stopping the others

## Problem

Leases, tunnels and connections had only a total limit, and locks and open files none for the cluster. One credential could
take all of any of them. But a site's 4,000 mounts and 32,000 ranks may share one node credential.

## Options

Compared by reasoning.

| Option | Verdict |
|---|---|
| A low limit for user credentials only | A job of 32,000 ranks can run under one user credential. |
| A fixed limit above 36,000 | With a job that restarts within a lease, 68,000. Four credentials then take all leases. |
| Equal shares of the active credentials | Has to take back what it has granted. |
| At most 3/4 of what the others leave | Chosen: no setting, and `n` greedy credentials leave 4^-n of the total. |

That share depends on the order of arrival. After a change of leader the clients return in another order, and would lose
locks. So a reclaim is checked against 3/4 of the total instead.

## Inode numbers as a base

A user credential could name any inode whose ancestors it could search, so counting through the numbers opened the files of
a directory of mode 0711, and errors gave their names. Requiring read permission on all ancestors would break a user's
mount below a `/home` of mode 0711, because the kernel addresses everything by inode. Replies now carry a 64-bit HMAC of the
credential and the inode, which stands in for that read permission. It does not replace search permission, because it never
expires. The client keeps the tokens in a bounded cache, so that no caller has to carry them.

## Depth of a moved tree

A move checked only the depth of the moved directory. Walking the subtree is unbounded work, and an upper bound that never
falls refuses moves after the deep part is removed. Each directory now counts its subdirectories by height, which a `mkdir`
updates only as far up as a height changes. Directories of earlier releases are counted once a `mkdir` below them or
`ldfs manager recover` reaches them.

## Lock handover

Each grant made the client resend all of its waiting requests, and woke all of their calls. The watch now returns the keys
that changed, and each lock has its own condition variable. 200 handovers send at most 600 lock updates.
