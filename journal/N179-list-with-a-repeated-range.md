# N179: a C API list that named one range twice gave its only writer `ESTALE`

**Found by.** A load test of the store, with lists of random small writes.

**Symptom.** Without a fault or another writer, a list that took over 0.5 s failed for a repeated range.

**Cause.** The two writes ran as concurrent calls. If the second was ordered first, or if the first had lost its exact entry in `WriteAges`,
the other took it for a younger call.

**Fix.** A list runs in rounds, in none of which two writes overlap. A list without overlaps is one round.

**Cost.** A commit for each further round, and after 0.5 s a conflict. In one run, 10,000 writes to one range took 1.9 s instead of 0.5 s, before that conflict was added.

**Test.** `test_delayed_list_that_repeats_its_ranges_succeeds`.
