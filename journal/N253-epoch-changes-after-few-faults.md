# N253 (open): a few faults cause dozens of epoch changes

- **Found by:** a run of 20,000 new simulator seeds. It has not been shown on the real programs.
- **Symptom:** Seeds 703312 and 707340 report "placement oscillates", with 51 and 42 epoch changes after 3 faults.
- **Cause:** Unknown.
- **Attempts:** None.
- **Test:** `Swarm.KnownFailureSeed703312` and `Swarm.KnownFailureSeed707340`.
