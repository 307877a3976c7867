# N562: a scheduling delay fails overlapping writes (open)

**Found by.** An independent test in which 32 processes overwrote a few ranges through 3 mounts. On 4 cores, 1 of 8 runs had an `EIO` on a healthy cluster.

**Cause.** Probably the window of 10 ms. That run was not repeated, and its delays were not measured. `OvertakenWriteTest.KnownFailureSchedulingDelayFailsAnOverlappingWrite` gets the same error
from a stall of 20 ms in the client, between the start of the call and its first message.

**Why it stays.** During such a stall no server knows of the older call, so the younger write cannot wait for it, and returns. The older call can then replace it, succeed without effect, or fail.
The first is the stale retry that the rule exists to prevent, and the second hides that the caller's bytes were never stored. Keeping the order in ldfs's own queues cannot cover a thread that does not run.
