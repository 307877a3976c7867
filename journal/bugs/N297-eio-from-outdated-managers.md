# N297: EIO from two outdated managers while the third restarts its etcd member

**Found by.** One failure of `test_isolated_trial[current_minority]`. Its log shows that the only current manager's etcd member became unready at the moment of the call.

**Cause.** A client returned `EIO` once most managers had refused and each had been asked once, although the remaining one had answered that it was about to serve.

**Fix.** The call goes on while a manager gives that answer, and returns the refusal at its timeout. `ManagerRefusalTest.OfOutdatedManagersWaitsForOneThatIsNotReady` tests both.

**Second fix.** The trial still failed in 1 of 14 runs, at the same line of the manager's log. By reading, the manager was between its two listeners. Unless all managers refuse, the call now goes on for at least 1 s.

**Third fix, and N522.** An independent check of the intermittent tests traced further failures to the same rule: the current manager was silent or not listening for longer than that second.
No duration is right, so the timer is gone. `EIO` is now final only once every manager has refused, or at the call's timeout. `ManagerRefusalTest.OfOutdatedManagersWaitsForOneThatDoesNotAnswer` tests it.

**Cost.** If most managers have outdated data and the others are down, a call reports that only at its timeout.
