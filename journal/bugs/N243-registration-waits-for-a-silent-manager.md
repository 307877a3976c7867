# N243: a powered-off manager delayed each round of a server's registration by 16 s

- **Found by:** An independent test of the operator's tools, as a lead.
- **Effect:** After a power cut and `ldfs manager remove`, the cluster served only after 30 to 50 s.
- **Cause:** The timeout of a registration doubles, for a manager that is busy with other servers. It also applied to one that never
  completed the handshake.
- **Fix:** The handshake has its own timeout of 2 s, which doubles only while consecutive managers are silent.
- **Cost:** While one manager refuses at once, the next gets 2 s for its handshake.
- **Test:** `AvailabilityTest.PoweredOffManagerDelaysRegistrationByOneShortTimeout`.
- **On the real programs:** With the packets to one of three managers dropped, the servers served 0.6 s after the last other manager was ready; with 0.3.0, 9.2 s (one run each).
