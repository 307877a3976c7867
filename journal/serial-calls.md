# Small files and netCDF redefinitions without a cache

**Problem.** Three cases from public reports have a limit in time: `tar` extracts 300 files of 4,000 bytes in 2 s, and a program adds 100 variables to a classic netCDF file in 1 s, with and without `ldfs run`.
Each is a chain of calls that wait for the previous one, and a call is durable when it returns.

All times are from 4 servers and one manager on a 32-core host, which other work kept at a load of 55 to 85.

## `tar`

A file takes a create, 1.35 writes, `futimens`, `fchown` and `fchmod`: four commits of the namespace, each synced by a manager and two servers. Milliseconds, as the 5th percentile and the median of 300 calls:

| Storage | Create | Write of 8 KiB | Read of 8 KiB | `fchown` | One file, by these figures |
|---|--:|--:|--:|--:|--:|
| tmpfs | 1.0, 1.4 | 0.5, 0.7 | 0.3, 0.4 | 0.6, 0.7 | 3.5, 4.4 |
| A shared disk, on which a synchronous write took 1.2 ms | 2.0, 4.2 | 1.2, 1.8 | 0.5, 0.7 | 1.5, 3.8 | 8.1, 18 |

The limit allows 6.7 ms for 5.35 durable steps. So the case cannot pass where one step takes over 1.2 ms, unless a client acknowledges changes that no server has.

A change of attributes made four round trips in sequence: a lookup, a reading of the manager's clock, the change, and a size query. The first and the last only serve the size in the reply.
They now run beside the change, and an open file needs no lookup. Alternating runs on tmpfs took 3.26, 2.54 and 2.44 s before, and 2.73, 2.50 and 2.56 s after. At that load, the gain is within the noise.

## netCDF

Each `nc_enddef` lengthens the header, so the library moves all data by a few bytes: 238 MB in total.

**Under `ldfs run`,** the buffer's window doubled from 8 KiB to 1 MiB in each move. A move now starts with 8 MiB. That made 457 calls to the mount instead of 1,499, and took 1.73, 1.55 and 1.25 s on tmpfs instead of 2.56, 2.18 and 2.11 s.
What remains is to read the 238 MB, and to write two durable copies of them, in 400 steps.

**Without `ldfs run`,** the library makes 58,504 reads and 29,566 writes of 8 KiB. The limit allows 11 µs for each, less than a round trip on any network; at the best figures above they take 32 s.
Only a write-back cache passes. The library takes its block size from `st_blksize`, and 1 MiB there would cut the calls 128 times. But buffered Python files and serial netCDF
would then rewrite 1 MiB of other writers' bytes around each record, so it stays at 4 KiB.

## Results of the three cases

On the shared disk at a load of about 20, `tar` took 3.02, 3.19 and 2.77 s (before: 4.18, 3.51 and 3.04 s), and netCDF under `ldfs run` 1.44, 1.18 and 1.19 s (before: 2.53, 2.54 and 2.19 s).
The limits grow with the time on a local disk, to 20 and 10 times that. So the case under `ldfs run` passed its three runs on the loaded host, and `tar` failed them. Neither has run on an idle host.
