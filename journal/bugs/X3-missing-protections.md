# X3, X4, X5, X7: protections that ldfs lacks (open)

**Found by.** An independent review of the manual's exceptions.

No fix was attempted, because each needs a new feature.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| X3 | Whoever is on the network path can read or alter the traffic. | Only the handshake is authenticated. Frames are neither encrypted nor signed. | `CredentialLimitTest.KnownFailureWriteIsSentUnencrypted` |
| X4 | One user can fill the cluster. | [Quotas](../usage-and-quotas.md) exist, but no user has one by default. | `ClusterSpaceTest.KnownFailureUserWithoutAQuotaTakesAllSpace` |
| X5 | The files of any server suffice to issue a credential. | Nodes verify a credential with the symmetric key that issues it. | `test_files_of_a_server_cannot_issue_a_credential` |
| X7 | A server that no manager reaches accepts a revoked credential, and metrics need none. | Servers keep serving without managers. The metrics endpoint has no authentication. | `CredentialLimitTest.KnownFailureServersThatMissARevocationAcceptTheCredential`, `test_metrics_need_a_credential` |
