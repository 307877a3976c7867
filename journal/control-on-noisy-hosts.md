# The control on noisy, saturated hosts

**Problem.** On 331 servers the control of [capacity-control.md](capacity-control.md) did not settle, and copying halved the rate in
mid-checkpoint. The remedies, above all a budget of moves, had run only in the queueing model. `ldfs_simulate balancing` failed on link
exclusions, and one scenario on 2 of 20 seeds.

## Reproducing the large run

`ldfs_simulate saturation` has deep lists, hosts that stall for 20 to 200 ms, managers that are paused for the CPU time of their
messages, disks that end 60% full, a killed server, a restart of everything and a restore. It runs once without control
(`ControlOptions::is_enabled`). Records are shrunk, so the limits in bytes shrink with them. I first missed the grants' initial rate, so that
no client ever waited, and the backfill's pages, of which one took a slow server 9 s.

The control of 8a604ac failed there as on the real machines. 24 servers, one at half speed, seed 1, 0.3 stalls a second:

| | Checkpoint | Copied | Epoch changes | Restart and restore |
|---|--:|--:|--:|--:|
| No control, without grants' limit | 45.9 s | 1% | 32 | 9.9 s |
| 8a604ac, the same | 45.6 s | 27% | 1,350 | 15.9 s |
| With grants' limit, and rates on the servers' clocks | 29.3 s | 3.5% | 604 | 11.7 s (8.1 without control) |
| All changes below | 26.9 s | 2.3% | 182 | 11.0 s |

The third row changes both the run and the control; the run's change alone left the baseline at 46.0 s.

| Cause | Evidence | Change |
|---|---|---|
| Rates were computed from the times at which the manager read the replies. | A busy leader read two back to back, and saw 50 to 2,450 MiB/s on servers of 4.5. The peak stayed as the capacity, and drew roles. No model had a slow leader. | The heartbeat carries the server's time. |
| A saturated server's capacity was its mean rate, and the others' their peak. | In the model, equal servers with stalls had 101 epoch changes and 0.868 of the ideal, against 0.892 without control. | The peak for both, with half the headroom: 16 and 0.884. |
| A slow server at exactly its share holds most writers in its queue. | Seed 17 of the scenario: 100 of 128 writers, with 3.5% of the roles for 3.4% of the capacity. | Each server counts 3 roles more. |
| Copying was forced once the borrowed bytes were half of the available space. | Computed: a server with 1.4 times its share gets there with the disks 61% full. | Only when they equal it, at about 72%. |
| A returned role's small gap was copied after 10 s, onto the slowest servers. | 3.9% copied, 32.5 s | It waits: 0.9%, 30.4 s. |
| One refused read suspends all of a client's reads from backups, and incomplete backups refuse. | The restore ran at 0.5 of the ideal, and at 0.75 without control. | Routes mark the groups with holders. The balancing run's restore went from 0.74 to 0.98. |
| A server that had just been evicted or relieved had the fewest groups. | It became the spare of a killed server's groups, with 1.5 times the load. | Targets count as groups. |
| A group that was complete but off its targets was not deferred after a restart. | 4.7% copied in a restore | It is. |

A peak that decayed by 2% in each sample overestimated a disk that acknowledges in bursts by 30%, and the scenario failed on 1 of 100 seeds. Its
lowest rates, against a limit of 0.8 of the healthy one, and the model's epoch changes with heavy noise:

| Variant | Lowest rates | Epoch changes |
|---|---|--:|
| 2% (48 seeds) | 0.789, 0.827 | 337 |
| A margin of 5 roles (48) | 0.776, 0.876 | 310 |
| No hysteresis for a saturated server (100) | 0.791, 0.809 | 402 |
| 10% (48) | 0.834, 0.866 | 681 |
| A decay over 20 times the duration of transient queues (100; kept) | 0.834, 0.871 | 333 |

## Wrong evictions

Each costs 64 epoch changes and a catch-up. With a threshold for each server, every noisy host is evicted once a minute. A shared history is
what made 0.2.0's failovers slow. Evictions in 6 s, with 32 servers, synchronous writers and 0.3 stalls a second, on two seeds:

| One more round of silence if | Evictions | Result |
|---|--:|---|
| That server was late in the last minute | 5 (one seed) | It learns too slowly. Dropped. |
| Any client polls for routes | 0, 0 | The polls outlast a stall by seconds, so the next failover took 333 ms. Dropped. |
| An eighth of the servers were late in the last second | 5, 5 | Too few samples |
| The same in 2 s | 1, 0 | Kept. The meter counts them, so that a new leader knows. |

Under deep lists the clients wait for seconds anyway, so a silence must also exceed 4 times their mean delay. The price is that a paused
server is then replaced only after 1 s.

## Link exclusions

A server at a tenth of the speed needs 480 ms for the first burst of its clients, and has no measured delay until then.

| Rule for a timeout of 2 s | Result |
|---|---|
| It takes in bytes, and has no acknowledgement in this round | A broken link under a light load took 1,055 ms. |
| The same, with none for 400 ms | Bytes arrive in batches, so a round without any still gave 10 exclusions (1 of 8 seeds). |
| Three of its links wait, and none has an acknowledgement | Kept. A server that is cut off from all others, but not from the leader, now also takes 2 s. |

In the next checkpoint its roles move before it has any delay, so the timeout also grows with its known slowness. That first applied to
a server with working links too. On 32 real servers, with one network at half that drops packets, the longest write was then 2.6 to 5.3 s, after 1.5 s
at 92c144d. The rule had doubled the wait for a link in retransmission backoff, so it now needs all links to be silent. That explains at most 0.5 s; the
slow server also shed its roles in 4 or 5 steps over 2 s. The simulator drops no packets, and has 0.8 s.

With 12 servers, 3 of 8 seeds still have one or two exclusions after the kill. The slow server then has the only complete copy of four groups,
which is 1.5 times its capacity, and no move can relieve it. Two of the 8 also miss the rate. With 24 servers, 7 of 8 seeds pass at 3400c15, and seed 4 reaches 0.849
of the ideal. A trigger of 1.1 for a saturated server gained 0.01 in the model, and was not run there.

## Ablations

Each row removes one rule from the new estimator, when its peak still decayed by 2%. *Uneven* is the model's rate in seconds 5 to 10, with 112 servers. *Noisy* is its epoch changes
for 32 equal servers with synchronous writers, and with lists and 7 times the stalls. *Saturation* is the simulator's checkpoint of 24 servers.
These are single runs or means of up to five seeds; differences of 0.01, of a third of the changes or of 1 s are noise.

| Removed | Uneven | Noisy | Saturation | Other evidence | Decision |
|---|--:|--:|--:|---|---|
| Nothing | 0.923 | 16; 232 | 30.4 s | | |
| The budget of moves, with its exception | 0.923 | 16; 232 | 30.4 s | After a minute of drift 0.920, and with it 0.847 | Deleted |
| A backlog belongs to a slow backup | 0.931 | 19; 424 | 28.9 s | The same with a server at 15% | Deleted |
| A fast server keeps its own groups | 0.931 | 16; 232 | 30.4 s | | Deleted |
| No measurement during pending moves | 0.923 | 16; 232 | 29.6 s | | Deleted |
| Headroom | 0.720 | 3; 239 | | One in eight at 70%: 0.82 against 0.97 | Kept |
| Headroom by the ratio of the delays | 0.928 | 45; 232 | | | Kept |
| No headroom with a backlog | 0.930 | 16; 338 | 30.6 s | 60 changes against 0 with light noise | Kept |
| Mean latency in that ratio | 0.924 | 16; 232 | | It is for dropped packets, which neither tool has | Kept |
| Expiry of a capacity | 0.927 | 12; 208 | 30.6 s | After a minute of drift 0.881 against 0.920 | Kept |
| The peak rate of a queue | 0.918 | 46; 382 | | 37% on substitutes against 12% | Kept |
| Queues that end by themselves | 0.931 | 118; 1,708 | | | Kept, at 5 times instead of 4 |
| Forgetting those after a load | 0.923 | 16; 232 | | Next checkpoint 0.864 against 0.949 | Kept |
| More rounds for a backlog | 0.925 | 12; 292 | 29.6 s | 24% on substitutes | Kept |
| A draining backlog is none | 0.929 | 12; 409 | 29.6 s | 23 changes against 0 with light noise | Kept |
| The cluster's peak rate | 0.937 | 10; 328 | 30.6 s | 32% on substitutes | Kept |
| The margin of 3 roles | 0.910 | 11; 216 | 31.3 s | Longest write 7.0 s against 5.8 | Kept |
| Hysteresis | 0.908 | 52; 307 | | | Kept |
| A primary's move to any less loaded backup | 0.923 | 16; 232 | 30.4 s | Balancing run 0.88 against 0.91 | Kept |
| Shedding from memory | 0.923 | 16; 232 | 29.7 s | First second of the next checkpoint 0.80 against 0.86 | Kept |
| Keeping a spare | | | 30.4 s | With forced link exclusions, 53 of them against 32 | Kept |
| The limit on pending moves | 0.920 | 16; 232 | | It bounds map updates, which the model lacks | Kept |

Five rules went earlier, since the old estimator was within noise without each (uneven 0.917 to 0.944 against 0.919): more rounds for each halving of the
rate, the fast expiry of a single fall, a longer mean while saturated, a lower trigger for a clear bottleneck, and separate shares for unsaturated servers. So did
the shrinking headroom, in favour of half the maximum.

Also tried without a gain: measuring a short queue while only a long one permits headroom (1,661 changes with heavy noise), learning the length of transient
queues faster (uneven 0.85), and letting it decay.

The options for delays and queues that are too small to matter, the busy period, the space limit, the detector's cap and a new leader's takeover were not
removed in turn.

## Further checks

- At 3400c15, eleven scenarios of recovery, oscillation, copying and fill passed on seeds 1 to 100.
- With one server in eight at 70%, 32 simulated servers reach 0.94 to 0.96 of the ideal, as with one at half.
- 1,024 simulated servers, 64 writers: a paused server's longest write was 129, 143 and 59 ms, and after 120 pauses of others in a minute 123, 152 and 230 ms.
- 1,024 idle disks in 128 real processes on a loaded machine: the leader took 0.45 to 0.48 of a core, and 0.50 to 0.65 while groups still moved and the machine was overloaded.

## What remains

- **The size.** There are 9 mechanisms and 31 named constants and options, against targets of 7 and 17. Ten rules are gone, but most had no
  constant of their own, and the faults above added six.
- **Equal hosts gain nothing.** With 16 servers on six seeds, the checkpoint took 16.5 s with control and 16.7 s without, and the restore 3.6 s and 3.3 s. A substituted
  group has one server to read from. In the model, with stalls in 20% or 35% of all rounds, control costs 3% and about 10%.
- **The first second of the next checkpoint** has 0.75 of the ideal on 336 servers, because it starts from the target table and needs 2,700 epoch changes.
- **A server that recovers** keeps its few roles until another one saturates, or the checkpoint ends.

## On separate machines

[The release figures](release-figures.md#commit-2e7a2eb-failures-on-32-servers) have the figures of 32 servers at 2e7a2eb. Healthy runs had 0 to 21 epoch changes in 30 s and no eviction, but only 0.75
of the model's rate. Four servers at 70% kept 0.94 of the ideal. The failover of 32 groups took 0.4 to 1.0 s after the suspicion.

**Long writes behind a network that drops packets are open.** They took 2.6 to 5.3 s there. With 12 servers and one network at half, in runs of 7 to 9 s:

| Commit | Machines | MiB/s | Longest write, s |
|---|---|--:|--:|
| 0.2.0 | First set | 645-681 | 1.4-1.5 |
| 8a604ac | First set | 677-695 | 1.3-2.6 |
| fd4d321 | First set | 379; 582; 635 | 7.2; 1.4; 1.3 |
| 8a604ac | Second set | 675-776 | 0.8-1.6 |
| ac853ab; e04e389; ea89a82 | Second set | 632-714 | 1.3-2.3 |
| fd4d321, 13 runs | Second set | 647-726 | 1.0-2.2 |

The first set looked like a regression, but the bisection on the second found no commit, and the 7.2 s did not recur. I had given the first machines back without
their logs. In that run about as many writes were slow as there were writers, so one group probably stayed sealed. A guess that fits: its tail copy was in TCP's backoff,
and waited for its timeout of 4.5 s. A second fetch on a new connection after some silence is untried.
