# N291: a group's members alternate while several links are broken (open)

- **Found by:** a run of 20,000 new simulator seeds. It has not been shown on the real programs.
- **Symptom:** Seed 805481 reported "placement oscillates": one group had 26 epoch changes in 2 s. The seed's only reported failure was that count.
- **Trigger:** Three replicas, and three or more excluded links among a group's candidates. It ends when the exclusions expire.
- **Cause:** If the planner finds no members that all reach each other, it fills the last position with a server behind a broken link. That makes the link's other end a suspected member.
  A spare is checked only against the servers selected before it, so it replaces that member although it has a broken link to the last one too. The next plan reverses this.
  0.3.0 distrusted a spare with a broken link to any member, so this is a regression of the bypass of lasting broken links.
- **Failed attempts:** The planner was run on every combination of excluded links, for three replicas and with no backfill finishing. Two replicas never cycled.

  | Rule | Cycles on 4 servers, of 729 | On 5, of 59,049 | Why it was rejected |
  |---|---|---|---|
  | Current | 18 | 3,096 | |
  | Prefer the spare with the fewest broken links | 0 | 288 | It is a further heuristic, and leaves the cause. |
  | Distrust spares as in 0.3.0 | 0 | 0 | 228 further cases, counting runs with finishing backfills, keep a broken link although working members exist. That rule was one cause of failed checkpoints. |

- **Left to try:** Rank whole member sets by their broken links, instead of one server at a time.
- **Test:** `GroupPlannerTest.KnownFailureMembersAlternateWithThreeBrokenLinks`.
