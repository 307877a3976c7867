# N295: a delayed truncate cuts a younger write (open)

**Found by.** 1 of 20,000 swarm seeds: 7019793 on commit a33b1a5.

**Symptom.** A truncate ran from 8.80 s to 11.60 s. Another client's write past its size ran from 10.35 s to 11.49 s, and was cut. The calls overlap, so the history is linearizable, but the truncate should get `ESTALE`.

**Cause.** A refusal needs an upper bound on the age of the record from `WriteAges::find_max_order_age`, and the new primary had none. The former primary had ordered the record while it was cut off, and restarted
before another member had it, so its time was lost. Refusing without a bound gave needless `ESTALE` after restarts. A bound could come from the start of the record's epoch, which was 1 s after the start of the truncate.
