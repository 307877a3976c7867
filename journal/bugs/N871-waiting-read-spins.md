# N871: a read that waits for a transaction spins

**Found by.** `Swarm.SeedsFrom200` under AddressSanitizer: seed 203 exceeded its 120 s of CPU time. It had 13.8 million events, and 2.5 million retries of reads.

**Cause.** Each attempt of a read asked the backups to confirm the epoch, and each answer woke the group's waiting reads. So a read of a prepared file repeated once for each round trip, until the transaction had ended. No answer was wrong.

**Fix.** The attempts of one epoch share a confirmation. It began after the read had arrived, which is all that [the rule](../../docs/internals/ordering.md#replication) needs.
The spin had also hidden that nothing announces the commit of a record for which a read of a hole waits. So a refused read polls locally, after a quarter of its age and at most 100 ms. Seed 203 now has 0.6 million events.

**Cost.** A read of a hole can wait a quarter longer. If the shared confirmation has failed meanwhile, the read waits up to 100 ms more for a new one; an independent review found that, and no stale read.

**Test.** `LostHomeGroupTest.ReadOfAPreparedStripeWaitsWithoutSpinning` had 7,695 attempts in 2 s, and allows 200.
