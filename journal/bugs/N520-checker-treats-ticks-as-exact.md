# N520: `ldfs check` missed that a write was overtaken

**Found by.** Repeated runs of `test_planned_changes_fail_only_overtaken_writes`, which failed 6 of 28 times on a loaded machine, each time by one write.

**Cause.** The recorder measures a call's duration in ticks of 100 ms, so a call of 2 ms that spans a tick has an `elapsed` of 100 ms. `is_overtaken` took that for a lower bound,
dated the younger write up to 100 ms too early, and so found no explanation for a correct `ESTALE`.

**Fix.** It subtracts one tick. The system test then failed in 0 of 62 runs. This widens only the count `overtaken_writes`; no violation depends on it.

**Test.** `SummaryTest.WriteThatSpansAClockTickOvertakesAnOlderOne`.
