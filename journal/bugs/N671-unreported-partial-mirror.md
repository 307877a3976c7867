# N671: `ldfs status` did not report a partial mirror of the namespace journal

**Found by.** An independent test of the core, as a lead.

**Cause.** One slow write leaves a mirror behind, until a snapshot replaces it, after 5 s to 10 min. Meanwhile a cluster with encoded files cannot restart without the two servers of the journal's group. Nothing told the administrator.

**Fix.** In such a cluster, the leader lists a problem while a file of the namespace lacks a whole mirror.

The health stays `ok`. No data has fewer copies than promised, and `degraded` would keep every procedure that waits for `ok` waiting for up to 10 min after a slow write.

**Test.** `EncodingFaultTest.StatusReportsAPartialMirrorUntilItsReplacement`.
