# N401, N480: Thousands of concurrent truncates time out

- **Found by:** independent tests of transactions and of the documented limits
- **Symptom:** With no fault, 7,976 of 8,000 ranks that reopened their own files with `O_TRUNC` timed out after 60 s. On links of 4 Mbit/s, 392 of 400 did.
- **Cause:** Any number of transactions ran at once, each with a request to every group. The queues then exceeded the 250 ms of an attempt and the 1 s of a prepare, so requests were repeated and transactions aborted, which lengthened the queues.
- **Fix:** A shard admits transactions for 256 prepares at a time, before they hold their files, and their timeouts start then. A slow reply is no failure; see [N485](N485-truncate-on-slow-links.md). [The design and the figures](../transactions-under-load.md) have the alternatives.
- **Test:** `TransactionLoadTest.ThousandsOfConcurrentTruncatesOnSlowLinksAreNotRepeated`, `ConcurrentTruncatesSurviveTheLossOfAServer`
- **Cost:** While a group is unavailable, each transaction that needs it takes its permit for 1 to 2 s, and delays the other files of its shard.
