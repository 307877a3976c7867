# N877: `ldfs scrub` exited with 0 while an encoded file was unreadable

**Found by.** An independent test of the operator's tools.

**Symptom.** Three of six servers stopped in turn, so all groups stayed complete. The scrub printed warnings, skipped 165 copies, and succeeded. Directly after a first encoding it also skipped all positions without a retry.

**Cause.** Its result depended on unverified groups, but not on unverified cells.

**Fix.** A set with more than two unverified positions is visited again, and then fails the command, unless an owner has found it empty. A position whose checksums are valid counts as verified even if its parity cannot be computed again, as with two servers down. The server reports that case with `EREMOTEIO`.

**Test.** `test_scrub_fails_if_a_code_set_has_too_few_reachable_cells`.
