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
