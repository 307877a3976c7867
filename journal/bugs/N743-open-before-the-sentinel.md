# N743: an open for reading and writing returned while the kernel's size was 0

**Found by.** An independent test of the clients, before the code was released.

**Symptom.** When untraceable readers and writers opened a finished file together, a writer's `copy_file_range` found its end at offset 0, or its mapping raised `SIGBUS`.

**Cause.** A writer's open skips the size query, because the file gets the sentinel. But only the first writer waits for that.

**Fix.** Before its reply, an open that can read checks that the kernel has the sentinel. Otherwise it queries the size and raises the kernel's. Waiting for the sentinel instead could wait for another process's write.

**Cost.** A size query in that race.

**Test.** `test_open_that_precedes_the_sentinel_has_the_size_of_the_file`.
