# N482: Repeated truncates starve a write

- **Found by:** an independent test of the documented limits
- **Symptom:** While 16 ranks kept opening a file with `O_TRUNC`, a write with a round trip of 0.15 s timed out after 20 s.
- **Cause:** Each tombstone cancelled the write's ticket. Writes respect the priority of earlier tickets, and transactions did not.
- **Fix:** A prepare waits while a ticket of its file that was issued before it has priority.
- **Test:** `TransactionLoadTest.ConcurrentTruncatesDoNotStarveASlowWriter`. Without the fix its write gets `ESTALE`; the timeout has not been reproduced in the simulator. `TruncatesDoNotStarveASlowWriter` passes without the fix too.
- **Cost:** A truncate waits for up to one priority time, as an overlapping write does. A slower writer can still get `ESTALE`, once a truncate is 0.5 s younger: with 16 ranks and a round trip of 0.15 s, it did in all four seeds.
