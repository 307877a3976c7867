# N970: NCO's appends erased their output file after a manager outage

**Found by.** An independent test of the connectors: 12 of 12 runs of `ncks -A`, `ncrcat --rec_apn` and `ncap2 -A` under `ldfs run`, with an outage of two to three timeouts. Each exited with 0.

**Cause.** NCO takes any failed `stat` for an absent file. It then creates `PATH.pidN.TOOL.tmp` with `NC_NOCLOBBER`, and moves that over `PATH`. The guard of [N279](N279-netcdf-append-after-failed-stat.md) matched only the same path, and only `NC_CLOBBER`.

**Fix.** The error of the thread's latest failed `stat` also fails its next `nc_create`, in any mode, of that path with a suffix that starts with `.pid`.

**A first version** matched any suffix with a dot, which failed `run.nc` after a `stat` of `run`. It also missed an output that is a local symbolic link to a mount. An independent test found both.

**Limit.** As for N279, it needs `ldfs run` and a shared netCDF.

**Tests.** `test_nco_appends_or_fails_after_a_failed_existence_test` and `test_nco_append_fails_after_a_failed_existence_test_through_a_local_link`.
