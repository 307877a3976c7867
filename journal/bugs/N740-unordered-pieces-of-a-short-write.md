# N740: a reader found zeros in a file that `write` filled sequentially

**Found by.** An independent test of the clients, before the code was released.

**Cause.** For an untraceable caller, the two pieces of a call of over 1 MiB and at most one stripe ran in parallel.

**Fix.** Such a call is one part, whose pieces the client orders, as for a traceable caller.

**Tests.** `test_second_piece_of_a_short_write_follows_the_first`.
