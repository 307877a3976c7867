# N295: a delayed truncate cuts a younger write

**Found by.** 1 of 20,000 swarm seeds: 7019793 on commit a33b1a5.

**Symptom.** A truncate ran from 8.80 s to 11.60 s. Another client's write past its size ran from 10.35 s to 11.49 s, and was cut. The calls overlap, so the history is linearizable, but the truncate should get `ESTALE`.

**Cause.** A refusal needs an upper bound on the age of the record from `WriteAges::find_max_order_age`, and the new primary had none. The former primary had ordered the record while it was cut off, and restarted
before another member had it, so its time was lost. Refusing without a bound gave needless `ESTALE` after restarts.

**Fix.** Two events bound the time of such a record from below. Its write can be acknowledged only by a resend, which carries the start of the call. A member's seal precedes all records of later epochs.
`WriteAges::add_min_order_time` keeps both. The resend alone fixes the seed, and `TransactionTest.PausedTruncateCutsNoYoungerWriteThatIsResentAfterARestart` tests it. The seal has no test of its own.

**Rejected.** Dating the record at its recovery gives `ESTALE` to an `O_TRUNC` that has waited for the end of an outage, if a killed job had left an unacknowledged record.

**Limit.** If the truncate arrives before the resend, and the record's epoch began before the truncate, no server knows which call is older. Both are still running then, and the truncate is ordered last.
