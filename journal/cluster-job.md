# The cluster job, and lists in the benchmark

**Problem.** Release 0.2.0's job failed as a whole if one host was absent or one pair of hosts had no link.
Among 1,000 machines four had missing links, a few clients ran at half speed, and the run could be paid for
once. The job also used neither mounts nor lists.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Control | Every host runs the same stage list from its own command line. A release carries only arguments, such as a range of ranks. | Fixed start times (the first 1,000-machine run failed that way). A barrier that needs every host. |
| A host that fails | Heartbeats; after 20 s of silence or the step's timeout it is dropped. Its ranks run once more on the other hosts, inside the measured time. | Rejoining: a late host would kill its server in another host's phase. After a power loss, a local `recover` needs no barrier. |
| Links | UDP echoes to every server and manager. The host with the most missing links goes first, a client on a tie. The same echo server keeps the routes alive. | A TCP connection for each pair, which took 45 s with two bad clients. |
| Speed | Iterations of a loop in 1.5 s of wall-clock time, on all hosts at once, so that stolen time counts. 4,000 ranks do not divide by the number of hosts, so the fastest take the remainder. | Ranks in proportion to speed: no scheduler does that. |
| A server that cannot start | A new cluster waits for all of its servers, so it is created again without that one. | A lower `initial_server_count`, which would change the placement under test. |
| Keys | The coordinator sends each node its files, after the check has chosen the servers. | Copying a site directory beforehand. |
| Process ids | A process holds a lock on its pid file, so a stale file never names another process. | |
| Size of the check under faults | 256 ranks on 64 hosts. All hosts at full speed would make about 400,000 calls a second, at 1 KB of the verifier's memory each. | |

With 1,000 barrier clients on one machine, a step with 10 KB reports took 0.3 s. Choosing the hosts to
leave out took 2.3 s with 30% of all links missing.

The first test of broken hosts was flaky: on a busy machine, one of three equal "clients" measured 43% of the
median speed. The tests now turn that rule off, and check it without processes.

## The benchmark

- `--list-length` loads `libldfs.so` at run time. Linking the C API statically was simpler, but then one
  benchmark could not drive two releases, whose wire versions differ.
- The content generator stayed: it needs one multiplication for 8 bytes. The buffer is now reused and touched
  before the first open, as an application's is.
- A list can take seconds, and all ranks finish their lists in waves. So the series spreads a call's bytes
  over its duration. The price is that a stall inside a call shows only in the longest call.
