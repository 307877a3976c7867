# N946: a call that was alone in its client failed after twice its timeout

**Found by.** A fault trial under ThreadSanitizer on overloaded cores: "a call with a timeout of 1500 ms ran for 2959 ms", for a list of 178 records.

**Cause.** The fix of [N911](N911-many-calls-on-a-saturated-link.md) restarted a waiting piece's timeout at each success in its queue, also for the call's own pieces. One late success, followed by a stall, thus doubled the timeout. The second piece of a short write also got half a timeout of its own. Both broke P4 as 0.5.0 had it, and as the history checker tests it.

**Fix.** Only the pieces of other calls renew a timeout (`SuccessTimes`), and the two pieces of a short write share one deadline again. Reads of over 32 MiB keep their own rule. The checker is unchanged.

An independent reader also saw that a negative remaining time could be added to `TimePoint::min()`. It is now limited to 0. That was not reproduced, and has no test.

On a mount's I/O threads, the second piece of a short write still gets at least half a timeout, as an independent test of this fix measured. P4 allows that, since it counts for each piece.

**Cost.** As in 0.5.0, a sole write, or a sole read of up to 32 MiB, needs a link that carries its window within the timeout. Two reads of 24 MiB at 40 Mbit/s with a timeout of 3 s fail again.

**Tests.** `SoleCallTest.*`. All three failed before the fix.
