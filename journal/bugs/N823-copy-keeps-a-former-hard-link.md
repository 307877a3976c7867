# N823: a repeated tree copy keeps a hard link that its source has lost

**Found by.** An independent random test of tree copies.

**Cause.** `check_existing_file` keeps a target of equal size and time, whatever its other names, and then sets the mode and attributes of the shared inode for each name. The bytes were always right. `rsync -H` keeps such links too.

**Fix.** Two rules in `try_claim_target`, for files and symbolic links. A target with several names stays the copy of only the first source that asks for it. And it is kept only if its metadata needs no change, because the other names may lie outside the copy.

**Rejected.** Comparing the link counts alone misses two pairs that exchange a name. Copying every target with more links again would undo the sharing with a `cp -al` snapshot at each repetition. The first fix changed a target in place if it had no more names than its source; an independent test then changed a snapshot's mode, with a snapshot of each tree.

**Cost.** For each existing target with several names, a set entry and one more read of both files' attributes. A change of its metadata copies its bytes again, and so does each repetition if the user may not set its owner or attributes.

**Tests.** `test_repeated_copy_follows_exchanged_links`, `test_repeated_copy_changes_no_link_outside_of_it` and `test_repeated_copy_separates_former_links`.
