# N69: a broken link fails writes to new files

**Found by.** Independent tests of the cluster under network faults and load.

**Symptom.** With one broken link between two of four servers, 6 of 10 checkpoints timed out, with health `ok`.

**Cause.** The reply to a file's first write waits until the members of its group have recorded the file. A server that
had left the group because of the link kept calling them, and withheld every reply for that file.

**Fix.** When a server leaves the group, it refuses those writes with `kInterrupted`; the resend records the file in a
working group. While it stays a member, a wait of over 2 s is reported as a stalled link.

**Failed or rejected.** Releasing the replies would acknowledge a file that a recovery cannot find. Recording in every
written group multiplies the calls.

**Cost.** One resend if a group moves during a file's first write.

**Tests.** `LastingFaultTest.CheckpointsBypassABrokenServerLink`, which holds the fault throughout, on seven cluster
shapes.
