# N16: `ldfs check` missed the resend of a paused client

**Found by.** Reading the checker.

**Cause.** `--max-delay` exempted a call whose client was paused. The pause may fall between the recorder's timestamp and the library's start of the call,
and such a call rightly replaces the writes of the pause.

**Fix.** For a call of over 1 s, the recorder also logs when the call first waited in the library. That time comes from the event loop, not from the ordering rules under test.
The rule also covers truncates, and calls that returned an error.

**Limit.** A call is still exempt if its client was killed, if the pause precedes its first wait, or if the thread that renews the lease has started it.

**Test.** `CheckerTest.P3Paused*`, `PlantedBugTest.PausedWriterReplacesAYoungerWrite` and `test_paused_clients_replace_no_younger_write`.
