# N183: a resend across a recovery failed although it had taken effect

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `put` failed with `ENOENT`, but had replaced its destination.
- **Cause:** Since [N8](N8-undone-rename.md) the servers' copy had each change before its reply, but not its stored result. So the resend ran again.
- **Fix:** The copy includes the sessions. A stored result omits the target of a link, because a transaction now holds each session twice. A resent removal or rename that had *not* taken effect still gets `ESTALE` and does nothing: the copy does not show whether the file was opened for writing meanwhile.
- **Rejected or failed:** Taking a missing source and a target with the expected inode for success would let two racing renames both succeed. The first fix limited a frame of the copy only by its number of keys. An independent check exceeded the 64 MiB of a message with 1,700 full sessions, which blocked all changes. A frame now ends at 1 MiB.
- **Cost:** Each change log key and frame of the copy also has the session's record.
- **Test:** `ManagerHistoryTest.ResendAfterARecoveryGetsItsFirstResult`, `UnappliedRenameSucceedsAfterARecovery` and `NamespaceTest.ResultsOfManyLongLinksFitIntoATransaction`. The [namespace journal](../namespace-journal.md) has since replaced the copy and keeps the revisions, so such a resend now succeeds unless its file was opened for writing.
