# N990: a hard link moves a file into a directory past its quota (open)

**Found by.** An independent test of the operator's tools. `ln` into a full tree, and `rm` of the original name, put 20 files and 80 MiB under limits of 1 file and 1 MiB. The manual said that file limits are exact.

**Cause.** A further name costs nothing, and the removal of the first name moves the charge. A removal is never refused, because it is the way out of a full quota. The owner's quota still holds, and the tree's usage is right afterwards, so further creates and writes in it fail.

**Not fixed.** A check at the link does not bound it, since any number of links can precede the removals. `EXDEV`, as in XFS, would forbid snapshots with `cp -al` into a tree with a limit, and would also have to cover renames of further names. No attempt was made; the manual now states the exception.

**Test.** `UsageTest.RemovalOfTheFirstLinkMovesTheChargePastAnyLimit` shows it.
