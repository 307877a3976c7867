# N182: a failover failed a checkpoint that followed `O_TRUNC`

**Found by.** An independent test of the core under load. 0.3.0 behaves the same.

**Symptom.** Ranks truncated a new file, passed a barrier, and wrote disjoint bytes in long calls. A server was killed 10 s later, and some ranks got `ESTALE`.

**Cause.** The other ranks' tombstones were above the call's fence. A late piece had to prove that they were older, and after 10 s the margin for
clock drift is 40 ms, much more than a barrier takes.

**Fix.** A late write that meets only tombstones fails only if one is known to be younger, like a delayed write. It replaces no data. Data records keep the strict rule.

**Failed attempt.** The fences that bulk pieces now get for their call's start ([N16](N16-pause-in-the-fence-query.md)) fixed the list, but 3 of 8 ranks
with one long write still failed. Probably their pieces had been sent before the server's first reply.

An independent test of the fix still got `ESTALE` in three ways, which are fixed too. Another rank's `fallocate` inherited the truncate's start, but not the other bound of its age.
1,100 truncates of another file evicted the tombstone's entry; those that hide each other now share one. A restarted primary answered before it had copied the ages.
Over 512 tombstones of different files or sizes still evict an entry, after which an extension counts as a younger call.

**Cost.** A resent write can follow a truncate that was ordered after its start, within the error of the clocks' bounds.

**Test.** `DelayedPieceTest.FailoverFailsNoWriteDirectlyAfterATruncate`, `ExtensionFailsNoPausedWrite*` and `RestartedPrimaryReportsNoConflict*`.
