# Design review of the whole tree

The components were written in parallel. The review used the include graph, a search for repeated
runs of six lines, a count of each declared name's uses, a list of all function names, and reading
of the places that these showed. It did not read every file.

The include graph has no cycle between directories. `fuse` includes the preload library's protocol,
and `recorder` uses the C API, so both are below those in the table of docs/internals/architecture.md.

## Fixed

| Finding | Change |
|---|---|
| One etcd voter could acknowledge a transaction | See etcd-launcher.md |
| The SplitMix64 finalizer in placement and in the simulator | `common/hash.h` |
| `fork` with a parent death signal in the benchmark, the recorder and `spawn_process` | `runtime/child_process.h` |
| Three background load loops, two etcd connections, and two copies each of `wait_until_balanced`, the metrics scrape, flag formatting, signalling and the child process lookup | One of each in `tests/system/harness` |
| Three unused accessors, and arrays of tables in the configuration reader | Removed |
| Every etcd response was converted to a JSON string value and back | Removed |
| In a list of servers, `Rack1`, `"rack1"` and `rack1` were three failure domains, so one rack could hold both copies | Case is ignored; quotes, semicolons and no-break spaces are refused |
| A list with CR line endings and a leading comment read as empty | CR ends a line; an empty or UTF-16 list is refused |
| `server.toml` accepted `scrub_interval = "0s"`, and a capacity or index memory of a few bytes | Minimums |

## Left as it is

| Candidate | Reason |
|---|---|
| Back-off in the client, the manager channel, placement and backfill | The last three are a line or two each, with their own growth and reset conditions. |
| The content generators of the benchmark and the checker | One makes incompressible data quickly; the other lets a byte identify its write. The checker's mixer is part of its log format. |
| `Semaphore`, `RequestMemory` and credits | The second admits a request above its limit, without a coroutine; the third spans two servers. |
| Zipf offsets, sizes and hexadecimal text | They already come from Abseil, fmt and `common/units.h`. |
| Methods named by a verb alone, such as `Semaphore::acquire` | The class is the noun. |
