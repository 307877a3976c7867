# Serial netCDF's buffer

## Problem

With the library's blocks of 8 KiB, `ncks` took 31 s for 64 MB on a disk. With 1 MiB it took 1 s, but each value of a time series read and
rewrote a whole block: 5 to 6 times slower than without `ldfs run`. Reading the source showed two more faults. After a failed read, the
buffer keeps the previous block as the new one; a test then got wrong values with `NC_NOERR`. And `nc_close` ignores its last write's error.

## Options

| Option | Result |
|---|---|
| One size in between | Not measured. It fixes neither fault. It remains as the fallback, with 64 KiB. |
| 1 MiB for `nc_create`, small blocks for `nc_open` | Not built: a time series in a new file, and `ncks -A`, stay slow. |
| Coalesce within one `nc_put_vara` | Not built: many small variables make one call each. |
| A cache below `read` and `write` | Not built: it needs a table of descriptors, and a missed flush corrupts the file. |
| **Replace the library's `ncio` object** | Chosen. It sees the exact region of each access. The struct is internal, but the same from 4.4 to 4.10, and other versions get the fallback. |

A library that is linked with `-Bsymbolic-functions` does not call the replacement, and gets the fallback too.

## Figures

An idle 32-core machine, 2 servers on tmpfs, a file of 200 records of 2 MiB, four alternating runs. Medians and ranges, in seconds:

| | Release 0.2.0, `ldfs run` | Now | Now, without `ldfs run` |
|---|--:|--:|--:|
| Read 5 points of all records | 2.36 (2.15-2.66) | 0.44 (0.40-0.46) | 0.40 (0.37-0.43) |
| Overwrite them | 5.08 (4.88-5.44) | 0.86 (0.79-0.88) | 0.89 (0.85-0.95) |
| `ncks` copies 64 MiB | 0.60 (0.55-0.64) | 0.56 (0.54-0.58) | |
| Create the file | 1.67 (1.57-1.84) | 1.93 (1.73-1.95) | |

The cause of the slower creation was not examined.

The first version took 100 s instead of 0.5 s for `ncatted` on 64 MB of small variables. A longer header moves each variable of each record by a few
bytes, and the windows of the source and the target replaced each other. A move now loads both as one region, if they are close.
