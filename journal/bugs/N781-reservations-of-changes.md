# N781, N782: a reservation outlasted its call, or ended too early

- **Found by:** an independent check of the fix of [N574](N574-delayed-namespace-changes.md), of which both are regressions.
- **Symptom:** The `rmdir` of a contended lock directory took 1 s (N781). With a round trip of 0.7 s, the rename of a directory with active writers timed out (N782).
- **Cause:** Only a success released a reservation, and `EEXIST` did not. A reservation lasted 1 s, but the next attempt needs two round trips.
- **Fix:** Each final result releases it. It lasts for three of the caller's round trips, between 1 and 3 s.
- **Limit:** Each other change still waits for at most 1 s, so a caller whose round trip exceeds that can starve, as it can for the removal of a busy file.
- **Tests:** `ContendedChangeTest.FailedCallKeepsNoReservation` and `RenameFinishesOnALinkWithARoundTripOf700Milliseconds`.
