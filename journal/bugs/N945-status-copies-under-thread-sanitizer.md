# N945: ThreadSanitizer reported a race on an error that two loops shared

**Found by.** CI. `test_history_under_random_faults_keeps_every_promise[1]` failed once in the tsan build, with three reports of a data race in `operator delete` from one server. The test printed no stacks.

**Cause.** Copies of an `absl::Status` share a reference count. Abseil decrements it in its shared library, which is not instrumented. So ThreadSanitizer sees no order between one thread's reads of the error and another thread's deallocation of its three blocks. The count is atomic, so the program was right.
When a connection of `ProcessLinks` fails, all of its calls get copies of one error, and those go to the loops of several shards. The same fault had been avoided once before, with a deep copy in `SessionConnection::send_part`.

**Evidence.** A test of two threads and one `Status` gives exactly those three reports. No stack of the failed run exists, so this is an inference. Three fault trials and eight kills under concurrent truncates did not reproduce it on seven overloaded cores, where other locks supply the order.

**Fix.** A tsan build compiles the decrement itself, in `src/common/status.cpp`, so it sees the true order at every such site. This suppresses nothing. The deep copy is deleted. A system test now prints the innermost frames of each report.

**Cost.** None outside tsan builds.

**Test.** `StatusTest.LastCopyIsFreedAfterAnotherThreadHasReadItsOwn`, in the tsan build.
