# N294 (open): a group that no file has used becomes lost after health was `ok`

- **Found by:** a run of 20,000 new simulator seeds. It has not been shown on the real programs.
- **Symptom:** Seed 1007062 has one replica. Health is `ok` after its faults, and a second later group 7 is lost.
- **Cause:** Added servers brought groups 4 to 7. Group 7 started, and its only disk was wiped while groups 5 and 6 had not started. Status ignores such groups until all have
  started, because no file uses them. From then on the empty group counts as lost. The run had already stopped accepting losses.
- **Attempts:** None; it was found in the last run before the release. The leader could restart a lost group that no file can use yet.
- **Test:** `Swarm.KnownFailureSeed1007062`.
