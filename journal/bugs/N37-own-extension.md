# N37: a mapping missed the extension by its own descriptor

Found by an independent test of the clients.

**Symptom.** `fallocate` or `copy_file_range`, then `mmap`, raised `SIGBUS`.

**Cause.** Those calls did not update the size that replaces the sentinel.

**Fix.** `OpenFile` records every extension, and the first page read queries the size.

**Cost.** One size query.

**Tests.** `test_mapping_includes_the_extension_by_its_descriptor`.
