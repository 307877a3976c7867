# N241: The chunk cache grew without a bound beside a hung prefetch

- **Found by:** reading what remained of [N176](N176-slow-bad-sector.md), then a unit test
- **Symptom:** While a prefetch waited for a bad sector, the cache kept every chunk that reads had used in part, whatever its budget.
- **Cause:** Eviction is first in, first out, and stopped at a slot whose prefetch had not ended.
- **Fix:** Such a slot moves to the end of the order.
- **Cost:** None.
- **Test:** `PagingTest.ChunkCacheEvictsDuringAHungPrefetch`
