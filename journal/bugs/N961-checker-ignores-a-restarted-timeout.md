# N961: the checker reports a timeout that has restarted in the client's queue (open)

- **Found by:** seed 95003980 of the swarm, on commit cfcddd9b.
- **Symptom:** "A call with a timeout of 1498 ms ran for 2520 ms." The read ended with `ETIMEDOUT`, in an outage of its primary.
- **Cause,** from the times in the log and the code: The read ended exactly one timeout after other reads of its client had succeeded. So its piece had waited for 1.02 s in the client, and those replies restarted its timeout, as the [guarantees](../../docs/guarantees.md#timeouts) say. The checker knows no such restart, and only allows 1 s of tolerance.
- **Again,** probably: In seed 95019436, a read with a timeout of 10 s succeeded after 11.8 s. Other reads of its client had ended 3.9 s after its start. That it was queued then is not confirmed.
  In seed 95044632, a write with a timeout of 1.6 s got `ESTALE` after 2.9 s. Its cause was not determined, and may be another.
- **Rejected:** Excusing each call beside which another has succeeded would hide most overruns of a busy client.
- **To try:** Record in the history when a call's last piece left its queue, and count the timeout from then.
- **Test:** `Swarm.KnownFailureSeed*` for these three seeds
