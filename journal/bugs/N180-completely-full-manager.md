# N180: A manager without any free space exited, and the others waited for it

- **Found by:** an independent test of the operator's tools
- **Symptom:** After a power cut, nothing was served, and status did not mention space.
- **Cause:** Each start rewrote `state.json` through a temporary file, before the launcher could report that it was [full](N126-full-first-manager.md).
- **Fix:** An unchanged file is not rewritten. The first start after an upgrade still needs one block.
- **Cost:** None.
- **Test:** `test_isolated_trial[full_disks]`, in which one manager has 0 bytes.
