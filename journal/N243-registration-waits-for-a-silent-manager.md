# N243 (open): a powered-off manager delays each round of a server's registration by 16 s

- **Found by:** An independent test of the operator's tools, as a lead.
- **Effect:** After a power cut and `ldfs manager remove`, the cluster served only after 30 to 50 s.
- **Cause:** The timeout of a registration doubles, for a manager that is busy with other servers. It also applied to one that never
  completed the handshake.
- **Candidate fix:** A separate timeout of 2 s for the handshake, which doubles only while consecutive managers are silent. The servers
  of the test then register within 8 s. It changes every server's start, and has not yet run against the whole test suite.
- **Test:** `AvailabilityTest.KnownFailurePoweredOffManagerDelaysRegistration`.
