# N950: one stalled audit of etcd's files postponed the next by minutes

**Found by.** `test_each_damaged_file_is_repaired[pause_member-log]`, in a run of the system tests on overloaded cores.

**Symptom.** A manager did not notice within 120 s that its etcd log had been truncated. No answer was wrong.

**Cause.** The interval between audits was 100 times the duration of the last one, up to 10 min. That duration includes the time for which etcd does not answer. The test had paused etcd for several seconds, and an audit had started meanwhile.

**Fix.** The interval follows the shorter of the last two audits.

**Cost.** A manager with much data runs one further audit after each start of its member.

**Test.** `test_a_stalled_audit_does_not_postpone_the_next` failed 3 of 3 runs before the fix.
