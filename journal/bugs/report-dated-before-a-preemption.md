# A report of writes replaced the times that `tar` had set

**Found by** a round trip of 100,000 files with `tar`, on a host with a load of over 100. Four files had the time of their extraction. The tests extract a dozen files, and the simulator preempts no thread.

**Cause.** A server computed the ages of its writes at one reading of its clock. The call took a second reading as its start, to which the manager relates those ages.
A preemption between the two made each write seem later by its length, and `futimens` follows a write by only a few milliseconds. The cause was found by reading; the logs of that run have no trace of it.

**Fix.** The call starts at the first reading (`ManagerChannel::call_since`). The update of a close had the same gap.

**Test.** `WriteReporterTest.NoPauseMakesAWriteSeemLater` puts a pause before each reading of the clock in turn.
