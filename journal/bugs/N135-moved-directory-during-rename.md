# N135: a moved directory gives `ESTALE` during an unrelated rename

Found by an independent test of the mount's fixes. Release 0.3.0 has it too. **Open.**

**Symptom.** Another node moved a directory that this node had seen. A call on its new path failed while any rename between two directories ran on this node. It succeeds when it is repeated after that rename.

**Cause.** The kernel must move its entry of the directory. `__d_unalias` only tries to take the file system's rename mutex, and gives `ESTALE` otherwise.

| Option, none built | Why not |
|---|---|
| Invalidate the former entry first | It helps only if no process uses the directory. The notification waits uninterruptibly for the former parent's lock, so a killed mount could keep its connection open, as in N36. |
| Give the kernel's repetition a second node id | That id would stay in working directories, and break `getcwd` as in N99. |
| Delay the lookup until no rename runs | The mount sees a rename only after it has taken the mutex. |

**Test.** `test_moved_directory_is_usable_during_an_unrelated_rename` is expected to fail.
