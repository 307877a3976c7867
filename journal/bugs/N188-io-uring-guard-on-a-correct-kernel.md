# N188: the io_uring guard failed correct calls

Found by a CI run. The fix of [N119](N119-io-uring-offsets.md) caused it.

**Symptom.** Reads through io_uring gave `EINTR`, and calls at the file offset `EOPNOTSUPP`, in every run. Release 0.3.0 answered all of them correctly on that machine.

**Cause.** The guard chose by the kernel's version. This build of Linux 7.3.0 advances the offset, unlike the one that showed N119. It continues a short read at the end of the file, without a request, so the guard took the next call for the continuation.

**Fix.** Before its first refusal, the mount reads a hidden file through io_uring, and looks at the file offset. If that has advanced, it refuses nothing.

**Not chosen.** A probe at the start would make a new mount busy for an unmount.

**What remains.** On a kernel with the fault, a `read` that resembles a continuation gets `EINTR` if the caller's memory map is hidden. A mount that may not use io_uring itself assumes the fault. The probe's negative result is tested only with a mock, since no kernel with the fault was available.

**Cost.** One more idle thread.

**Tests.** `test_calls_are_refused_only_on_a_kernel_that_keeps_the_offset`, `test_read_stops_at_the_end_of_the_file`.
