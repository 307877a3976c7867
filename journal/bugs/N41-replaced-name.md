# N41: `ldfs_stat` and `ldfs get` missed a name that a rename replaced

Found by independent tests of the managers and of the operator's tools.

**Symptom.** `ENOENT` for a name that always existed.

**Cause.** The old file was deleted between the lookup and the size query or registration.

**Fix.** `query_path_status` repeats the lookup for the C API, `ldfs stat` and `ldfs ls`. `ldfs get` uses `Client::open_file`, which does so too.

**Cost.** None.

**Tests.** `PathStatusTest.FindsTheFileThatReplacesADeletedOne`.
