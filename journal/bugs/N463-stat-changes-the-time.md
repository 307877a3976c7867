# N463: a `stat` changed the time after a crash during a truncate

- **Found by:** an independent test of the administration.
- **Symptom:** The time of a closed file changed after a `stat`.
- **Cause:** The size query finished the interrupted transaction, and the backups reported its tombstones as a write.
- **Fix:** Only a record with a write id is reported. Of a transaction, that is the decision, which precedes the return of its calls. `WriteReporter::add_record()` has this rule for all members.
- **Cost:** None.
- **Test:** `ModificationTimeTest.LateEndOfATruncateReplacesNoLaterTime`.
