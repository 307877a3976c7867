# N118: `copy_file_range` to another mount returned overwritten data

Found by an independent test of the clients.

**Symptom.** On a mount without root, a second copy of a range had the bytes of the first, despite another node's write.

**Cause.** The kernel splices such a copy through the page cache, and the pages stayed there.

**Fix.** The mount refuses its page reads; see [N100](N100-copy-to-another-mount.md) and [N101](N101-padding-of-last-page.md). The preload library drops the pages first, as for `sendfile`.

**Open.** Without `ldfs run`, an untraceable caller on a mount without root still gets the old pages if it also maps the file, or if its memory map is hidden. Its first request equals a page fault, and the second copy sends none, because `filemap_splice_read` finds the page up to date; [N101](N101-padding-of-last-page.md) has the path. Dropping each page after its reply would race with that second copy, and with the page fault that needs the page.

**Cost.** One `mmap` for each preloaded copy.

**Test.** `test_copy_to_another_mount_without_fanotify_returns_no_old_pages`.

Release 0.5.0 replaces the guesses for untraceable callers by errors; see [the decision](../untraceable-callers.md).
