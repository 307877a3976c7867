# N879: overwrites and truncates timed out without end after short failovers

**Found by.** An independent check of recorded histories. Release 0.5.0 has the same code.

**Symptom.** After ten pauses of 2 s on slow links, the health was `ok`, but overwrites in some groups timed out. Their members sent about 200 requests for ages a second, also when idle.

**Cause.** A new member copies the ages of writes from a former one, and then follows that one's unfinished list of sources. A server that leaves a group before its copy keeps its list. Two such servers named each other, so the copy never ended, and conflicts waited for it.

**Fix.** A member asks each source once. It keeps its other candidates while it follows a list, so that a cycle cannot hide the server that has the ages. If none is left, the coarse bounds of the epoch change apply, as after silent sources. They can refuse a call, but replace no younger data.

**Test.** `CopiedAgesTest.CopyEndsIfFormerMembersNameEachOtherAsSources`.
