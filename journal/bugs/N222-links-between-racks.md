# N222: a fault of all links between two racks stalls calls for 10 to 23 s

**Found by.** An independent test of the core under network faults.

**Symptom.** On 6 hosts with 2 disks in 3 racks, a restore took 9.6 s after the links between two racks broke, and a checkpoint 17.9 s when they dropped only large packets. No call failed.
In the simulator, 20 combinations of 6 to 24 hosts, 2 or 3 copies and four such faults gave stalls of 2 to 22 s, and no error with the default timeout. A timeout below that fails calls.

**Cause.** Stalled links at over a quarter of the servers count as an overload for 10 s, unless they all end at one host. If small packets pass, a spare across the fault can then
use up the 4.5 s of its tail copy. The probe of a new member is small too, so groups return to those links once their exclusion ends, and the next checkpoint can stall again.

**Not fixed in 0.4.0.** A saturated uplink between two racks stalls the same links, and delays large probes in the same way. Only the duration tells it from a fault, and failovers
would add to its load and [fail overlapping writes](K24-congestion-as-failure.md). [N70](N70-host-link.md) rejected counting racks as hosts for that reason. Nothing was built.

**Fixed in 0.5.0** by [judging links against their peers](../health-rules.md).

**Tests.** `RackFaultTest.WritesBypassBrokenLinks` and `WritesBypassLinksThatDropLargePackets`, with a timeout of 3 s.
