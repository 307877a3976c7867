# N72: a stopped or waiting job blocks other jobs

**Found by.** Independent tests of the cluster under network faults and load.

**Symptom.** 1,500 stopped clients failed another job's checkpoint. With one of two servers down, 48 waiting writers
failed a restore.

**Cause.** Each queued request of a stopped client got a grant in turn, which idled the disk until it expired. Reads
shared one window with writes that could not finish.

**Fix.** Reads have their own queue and window at both ends. After 500 ms of mostly unused grants, the server answers
all waiting requests with a grant of no pieces, and only running clients ask again.

**Failed or rejected.** Doubling the grants while none is used takes nine rounds for 1,500 clients, each up to 1.5 s,
and a running client restarts it.

**Cost.** Two windows in flight under mixed load. `RequestGrant` has one more field.

**Tests.** `BlockedJobTest`.
