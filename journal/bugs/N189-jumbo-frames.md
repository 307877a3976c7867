# N189: a client's link that dropped only full jumbo frames was never relayed

**Found by.** An independent test of the core under network faults. It is a remainder of N77 and N96.

**Symptom.** With an MTU of 9,000 and one path that dropped packets of over 8,950 bytes, all ranks of a checkpoint or restore got `ETIMEDOUT`.

**Cause.** The client's probe had 4 KiB, so it passed that path. Each new direct connection won against the tunnel, and stalled again.
A relay had the same mistake: it took 1,500 bytes as proof that large packets pass.

**Fix.** Clients, relays and servers take both sizes from `protocol/packet_size.h`. An MTU above 9,216 is not covered.

**Failed attempts.** None.

**Cost.** A probe of a silent server has 9 KiB in each direction, instead of 4.

**Test.** `PacketSizeTest.*/8900`.
