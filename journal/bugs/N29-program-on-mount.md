# N29: a program on the mount deadlocked it

Found by an independent test of the clients.

**Symptom.** Ranks whose executable was on the mount called `open` with `O_CREAT`, and every call on the mount blocked.

**Cause.** To guess the result of a lookup, the event loop read the path from the caller's memory. That page was one of the mount, which only the loop could serve. Vectors and control blocks were read in the same way.

**Fix.** The guess is deleted. `CallerReader` reads memory and `/proc/TID/syscall` on other threads, and a timeout of 5 s means unidentified. The two use separate threads, because a page fault of the memory reader needs identification itself.

**Cost.** A node's `O_CREAT` opens in one directory run their lookups one at a time. Identification takes two thread wakeups.

**Tests.** `test_programs_on_mount.py`. Its first test hangs without the fix; the MPI job passed before, too.

An independent check found that these waits added up in an outage; see [N97](N97-serial-waits.md).
