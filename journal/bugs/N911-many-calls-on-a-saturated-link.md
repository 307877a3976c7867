# N911: the calls of many ranks timed out behind each other on one link

**Found by.** An independent test of the limits.

**Symptom.** 64 ranks of one mount moved 500 MB in lists over 50 Mbit/s, which takes 84 s. The checkpoint and the restore got `ETIMEDOUT` after 61 s, although the link was busy throughout. With 4 ranks, or single records, both succeeded.

**Cause.** The window limits each call, not the client. So all ranks' pieces started their timeouts at once, and used them up, unsent, in the client's grant and read queues.

**Fix.** While a piece waits there for its first attempt, its timeout restarts whenever a piece of that queue succeeds. The queues serve the oldest piece first, so the wait is bounded. A resend keeps only its remaining time at each such success. Refusals renew nothing, so an outage fails all waiting pieces one timeout after the last success.
The second piece of a write of up to one stripe shared the first one's timeout, and now shares its renewed deadline. [N946](N946-own-pieces-renew-the-timeout.md) restricted the renewal to the pieces of other calls.

**Failed attempt.** The first version renewed no resend, on the guess that it is the oldest piece of its queue. After a failover it is only as old as all others, and 2 of 7 checkpoints still failed, both on busy cores.

**Rejected.** One window for the whole client would let the pieces of a failed server block all other calls. Excluding the whole wait would cost an outage one timeout for each batch.

**Cost.** On a saturated link, a call can fail later than its timeout, by its wait behind other calls.

**What remains.** [N912](N912-waits-that-no-progress-renews.md) and [N929](N929-granted-pieces-time-out.md).

**Tests.** `SaturatedLinkTest.*`.
