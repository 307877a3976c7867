# N981: the manual omitted errors at `metadata_limit` and at the largest offsets

- **Found by:** independent tests of the operator's tools and of the limits.
- **Symptom:** At `metadata_limit`, `setxattr` and `setfacl` gave `ENOSPC`, although the manual named only creates. 18 attributes of 60 KB filled a limit of 1 MiB, and no quota counts them. A write that ends at 2^63 - 1, or an append in the 8 MiB below it, gave an undocumented `EFBIG`.
- **Cause:** The manual was older than extended attributes, and its table of limits had no error for the file size.
- **Fix:** The pages on space, quotas and limits state these errors. Refusing them is right, because the metadata would otherwise grow without a bound. That a user can fill the metadata stays open as [X4](X3-missing-protections.md).
- **Cost:** None.
- **Test:** None was added, because the behaviour is unchanged.
