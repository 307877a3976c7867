# N224: groups did not fail over if a server failed right after `manager recover`

**Found by.** An independent test of the core. Release 0.3.0 has the bug too.

**Symptom.** One of four servers was killed between the recovery and the managers' start. 16 of 64 groups waited for it, although their backups had never stopped.

**Cause.** A recovery gives each group an epoch with one member and a boot id that no process has. Only that member's disk could seal it.

**Fix.** That epoch stands for the last writable one, so any member of that which still runs seals it.

**Failed attempts.** None. **Cost.** None known.

**Test.** `StaggeredShutdownTest.GroupsFailOverIfAServerStopsDuringARecovery`.
