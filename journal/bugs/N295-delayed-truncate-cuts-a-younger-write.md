# N295: a delayed truncate cuts a younger write (open)

**Found by.** 1 of 20,000 swarm seeds: 7019793 on commit a33b1a5.

**Symptom.** A truncate ran from 8.80 s to 11.60 s. Another client's write past its size ran from 10.35 s to 11.49 s, and was cut. The calls overlap, so the history is linearizable, but the truncate should get `ESTALE`.
Two of the three members of the group that was examined restarted at 11.36 s, among them its former primary.

**Cause.** Not established. A refusal needs an upper bound on the age of the record from `WriteAges::find_max_order_age`, and the truncate proceeds without one. Probably the new primary had none, or too wide a one.
