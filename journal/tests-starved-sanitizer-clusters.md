# Sanitizer clusters starved beside the other test stages

**Found by.** Full test runs. In 4 of 6 runs of the fault test under a sanitizer, `ldfs scrub` exceeded the harness's 120 s.

**Cause.** The stage ran beside up to 96 jobs of ctest and clang-tidy. A server scrubs its groups in turn, and each step waits behind
the test's clients. Timers in the scrub showed no hang, and no wait for a backfill. The same trial under AddressSanitizer, pinned to cores:

| Cores | Scrub |
|--:|--:|
| 8 | 3 s |
| 3 | 6 to 11 s |
| 2 | 10 to 13 s |
| 1 | over 40 s, with steady progress |

About half of that time is `verify_metadata`, which checks the shard's root and segment files again for each group (N57).

**Fix.** scripts/test.sh starts the sanitizers' system tests after the other stages. No test changed.

**Not chosen.** A longer timeout would weaken the test. Checking the shard's files once for each scrub would gain only a factor of two.

**Cost.** The whole run takes about two minutes longer.
