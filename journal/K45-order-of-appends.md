# K45: appends are not served in order of arrival (open)

**Found by.** A benchmark with 1,000 appenders, whose longest append took 9.3 s.

**Symptom.** An append can time out without a failure, while younger ones succeed.

**Cause.** An append that loses the race for the end of the file backs off and retries. No server keeps its position in a queue.

**Not fixed.** Changes of the backoff raised the rate, but not that maximum. A queue at one fixed server costs a round trip for each append,
and was not built; see [append.md](append.md).

**Test.** `AppendTest.KnownFailureAppendsAreNotServedInArrivalOrder`: more younger appends overtake one append than there are clients.
No test shows the starvation by continuous truncates.
