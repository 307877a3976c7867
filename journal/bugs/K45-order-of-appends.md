# K45: appends are not served in order of arrival (narrowed)

**Found by.** A benchmark with 1,000 appenders, whose longest append took 9.3 s.

**Symptom.** An append can time out without a failure, while younger ones succeed.

**Cause.** An append that loses the race for the end of the file backs off and retries. No server keeps its position in a queue.

**Not fixed.** Changes of the backoff raised the rate, but not that maximum. A queue at one fixed server costs a round trip for each append,
and was not built; see [append.md](../append.md).

**Attempts.** 48 appenders in the simulator, seeds 1 to 3. Arrival order allows 47 overtaking appends.

| Change | Most appends that overtook one | Total time |
|---|---|---|
| None | 200 to 348 | 3.9 to 6.1 s |
| No backoff from the third refusal on | 113 to 136 | 2.1 to 2.4 s |
| No backoff from the sixth refusal on | 81 to 99 | 2.1 to 2.4 s |
| A model of a queue without messages, which admits 16 appends at a time | 15 | 1.8 to 1.9 s |

Priority for old calls does not restore the order, and lets each of them resend its payload without a pause, so it was not kept. A queue would restore it.
A real one needs a new request, an expiry for the turns of dead clients, and truncates that wait in it too.

**In 0.5.0.** Appends wait in the queue of the file's [transaction coordinator](../file-transactions.md), so none starves. One can still overtake another on its way to that queue, and within a transaction.

**Tests.** `AppendOrderTest.KnownFailureYoungerAppendsOvertakeAnOlderOne` shows what remains. `AppendOrderTest.AppendsAreServedInAboutArrivalOrder`, `AppendTest.NoAppenderStarves` and `AppendRaceTest.ContinuousTruncatesStarveNoAppend` bound it.
