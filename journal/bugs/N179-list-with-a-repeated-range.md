# N179: a C API list that named one range twice gave its only writer `ESTALE`

**Found by.** A load test of the store, with lists of random small writes.

**Symptom.** Without a fault or another writer, a list that took over 0.5 s failed for a repeated range.

**Cause.** The two writes ran as concurrent calls. If the second was ordered first, or if the first had lost its exact entry in `WriteAges`,
the other took it for a younger call.

**Fix.** Before a piece fails, it compares the ages again without the other pieces of its list (`WriteRequest::own_pieces`).

**Failed attempts.** A list ran in rounds without overlaps. With a start for each round, the later rounds replaced younger writes. With one start, they waited for
the slowest server and were overtaken: 30% of the writes of `test_congested_server_fails_only_overtaken_writes` got `ESTALE`, instead of 5%.

**Test.** `test_delayed_list_that_repeats_its_ranges_succeeds`.
