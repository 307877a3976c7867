# N460, N445, N423: a resumed server replaced explicit times

- **Found by:** independent tests of the administration, the interfaces and the promises.
- **Symptom:** Times that `cp -p` or `put -r` had set changed when a paused server resumed.
- **Cause:** A backup reported each record at its arrival. A former backup read its queued records long after their calls had returned. A former primary had the same fault: it dated a write by its reply, and so could also clear set-id bits that were set meanwhile.
- **Fix:** Every member dates a record when it appends it, and reports it only once it has committed there, or the member has stayed in the group at the end of the epoch. Both mean that the call cannot have returned before that date. A duplicate request adds no date.
- **A trap:** The append precedes the visibility of the data, so an update between the two would hide the write. A report therefore also has the time of the commit, which decides against a time that only a report has set.
- **Cost:** An entry in an ordered map for each uncommitted record on each member.
- **Test:** `ModificationTimeTest.ResumedBackupReplacesNoLaterTime`, `ResumedPrimaryKeepsLaterAttributes` and `SurvivesTheLossOfThePrimaryBeforeItsCommitNotice`.
