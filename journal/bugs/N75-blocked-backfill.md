# N75: copies are not restored across a broken link

**Found by.** An independent test of replication.

**Symptom.** On an idle cluster, a dead server's groups kept one copy after 75 s.

**Cause.** A failover does not probe its spare, and nothing acted on a blocked backfill.

**Fix.** `LinkProber` probes the link to a failed source that is healthy, and excludes it if the probe fails.

**Failed or rejected.** Replacing every blocked member would rotate spares without end when the cause is space or
damage.

**Cost.** One small call a second for each such link.

**Tests.** `LastingFaultTest.CopiesAreRestoredDespiteABrokenLink`.
