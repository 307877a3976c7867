# N912: some calls still time out behind others on a saturated link (open)

**Found by.** The fix of [N911](N911-many-calls-on-a-saturated-link.md), by reading. The test of that bug saw appends and single records fail with a timeout of 10 s.

**Cause.** Appends, reads of encoded data, and calls below 256 KiB that are not bulk need no grant. They wait in the socket, where the timeout runs. The runs of a list that overlaps itself share one timeout, which only the running one renews.
With the default timeout, a link of 100 Mbit/s needs 16,000 concurrent records of 47 KB for that.

**Why it stays.** A write that is in the socket cannot be taken back, and the client cannot tell whether it waits there or in a failed server. A grant for each short call would add a round trip to it. No fix was built.

**Test.** `SaturatedLinkTest.KnownFailureShortWritesTimeOutBehindEachOther`.
