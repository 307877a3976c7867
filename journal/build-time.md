# The time of a cold CI run

**Problem.** A cold run of `scripts/test.sh` took 23.7 minutes on 32 cores, against a limit of 25. It
compiles about 600 sources three times and runs clang-tidy on each, and it had no shorter form.

**Precompiled headers.** CPU seconds for one source in the asan build, on a loaded machine, one run each:

| Source | Without | With |
|---|--:|--:|
| `check/order_check.cpp` | 3.6 | 2.2 |
| `client/data/writer.cpp` | 10.0 | 7.6 |
| `fuse/open_file.cpp` | 9.6 | 6.1 |
| `scenarios/append_test.cpp` | 13.4 | 11.3 |
| `storage/applied_table_test.cpp` | 6.4 | 4.0 |

We expected a half. Under a sanitizer the back end dominates: 5.3 of 8.4 s for `writer.cpp`.
The header has only third-party code, so no change of ours rebuilds it. It hides a missing
`#include`, so clang-tidy has its own configuration without it, and reports those.

**Also kept.** The sanitizer builds omit the two MPI-IO libraries, 50 sources each, which no test loaded.

**Rejected.**

- CLI11 and nlohmann/json in the command's header: a source that used neither went from 1.4 to 3.5 s.
- The precompiled header for clang-tidy: 10.4 s instead of 9.0. Its checks still walk every declaration.
- `-fdelayed-template-parsing` for clang-tidy: 11 to 13% less, but it skips the bodies of our own unused
  templates too, and is deprecated in C++20.

**The quick tier** reuses the system tests marked `sanitizer`. They were already chosen to cover
each component once, and a second list would become outdated. On a loaded machine, its system tests took 251 s in all, the
longest 34 s, and its other tests 404 s, the longest 38 s. On 32 cores that should be about a minute, which we have not measured.
It omits the models, of which one took 108 s.
