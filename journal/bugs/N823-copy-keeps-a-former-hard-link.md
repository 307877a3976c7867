# N823: a repeated tree copy keeps a hard link that its source has lost

**Found by.** An independent random test of tree copies.

**Cause.** `check_existing_file` keeps a target of equal size and time, whatever its other names, and then sets the mode and attributes of the shared inode for each name. The bytes were always right. `rsync -H` keeps such links too.

**State.** Open; no fix was tried. A target with more links than its source could be copied again if its mode, owner or attributes differ.

**Test.** `test_repeated_copy_separates_former_links`, an expected failure.
