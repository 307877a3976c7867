# N300: the kernel replaces a new sentinel with an old size

**Found by.** One `SIGBUS` in `test_page_fault_does_not_wait_for_the_sentinel_of_a_growing_file`. On two cores with eight busy processes, a C version of its loop failed 5 times in about 45,000 iterations.

**Wrong guesses.** Lookups that no longer query a size; and a SETATTR reply with the result of an outdated query. A trace of the mount showed neither.

**Cause.** The kernel takes the size of a SETATTR reply whenever the calling thread runs again. If the file was closed and opened meanwhile, the open raised the size to the sentinel by a notification,
and the old reply then lowered it. The mount still counted on the sentinel and had the kernel discard every later size, so a mapping ended at the old one.

**Fix.** An open uses the notification only if no SETATTR reply can be outstanding. Otherwise an own SETATTR call raises the size, under the inode's lock. The same loop then ran 25% longer without a failure.

**Test.** Only that test of a race, because a program cannot stop a thread between the reply and its effect.
