# The target table

**Problem.** A checkpoint ends with its busiest server. With 32 copies per server, a hash would give
a standard deviation of 18%, so placement is an explicit table. Files keep their group count, so
every earlier prefix of the table must stay balanced too.

The groups that each growth adds form a tier. Tiers are balanced in order on cumulative counts:
fill empty slots with the least loaded server, then move one slot at a time from the most loaded.
Ties go to the pair of servers that shares the fewest groups, which reached the minimum at 4, 8, 16,
64 and 256 servers. Growth moves exactly the new servers' share. Primaries are then equalized along
augmenting paths. Going from 128 to 256 servers takes about 200 ms, and from 256 to 255 about 20 ms.

Choosing the primaries after a change:

| Option | Result |
|---|---|
| All afresh | Balanced, but it changed primaries even with the same servers, and each change is an epoch. |
| Keep those of unchanged groups | From 3 to 4 servers, 11 of 64 groups had their neighbour's primary. |
| That, with a penalty for moving adjacent groups to one server | Wrong guess: still 11. The new server already had every second group, and each role that it shed collided with a kept one. |
| Keep them, then alternate separating neighbours and equalizing | **Chosen.** 0 of 64, for 12 more changes of primary; 1 more from 64 to 65 servers. |

From 64 to 65 servers, primary counts differ by two: the 16 new groups need not contain the servers
that lack a role. Member counts, which set the disk and inbound load, stay within one.

## Partners in other racks

**Problem.** A rebuild took 1.65 times its ideal for a server and 1.43 for a rack, where the ideal uses all remaining links. The plan was to split a group's
rebuild across several receivers. That was a wrong guess: with two copies each group has one source, so the sources limit a rebuild as much as the receivers do.
Counting the sources showed a much larger fault. The table spread pairs of servers, but not racks, and ties went to the lowest id. With servers listed rack
by rack, a server's partners were neighbours.

| Servers; racks | Groups that a server shares with one rack: mean | Most, before | After | Primary roles that it takes over: mean | Most, before | After |
|---|--:|--:|--:|--:|--:|--:|
| 16; 4 | 10.7 | 12 | 11 | 5.3 | 6 | 6 |
| 64; 8 | 4.6 | 8 | 5 | 2.3 | 4 | 3 |
| 128; 8 | 4.6 | 16 | 5 | 2.3 | 8 | 3 |
| 1,024; 8 | 2.3 | 16 | 3 | 1.1 | 8 | 2 |
| 100; 7 | 5.3 | 24 | 7 | 2.7 | 13 | 5 |

So at 1,024 servers one rack would have sent all data of a failed one, in 7 times the ideal, and now the busiest source has 1.3 times the mean. These are counts, not times.

| Option | Result |
|---|---|
| Count shared groups by domain too | Reaches the minimum with equal racks. With 100 servers that take turns among 7 racks, one pair shared 9 groups (7 before). |
| Then exchange random new members, for 8 rounds | That pair shares 1, but the time doubled, and the primaries became less even. |
| Exchange only in groups whose pair shares several | **Chosen.** 1, and 1,024 servers still take 250 ms. |
| More groups for each server | Not tried. It is the only way to more than 32 sources, but each doubling halves the size of a group request. |

An existing table keeps its members, so only new groups and later changes gain.

On 16 servers in 4 racks, a failed server's 32 groups have 12 sources, and whole groups give the busiest one 3. That alone is 1.41 times the ideal, so the
target of 1.3 is out of reach there. In single runs on a busy host, a server's rebuild took 2.11 times the ideal before, when one source had 4 groups, and 1.68 after. A rack's took 1.32 and
1.38 on 200 Mbit/s links, where it lasts under 4 s, and 1.10 after the change on 40 Mbit/s links. One run with far more runnable threads than cores copied 13 GB for 2.3 GB
and took 18 times the ideal. A later run on two cores copied each byte once, so the cause is unproven. One was found by reading and is fixed: a page that timed out or lost
its connection restarted its whole group.
