# N271: a dead server's copies were not restored in a rack with unequal disks

- **Found by:** an independent test of the core. 0.3.0 has it too.
- **Symptom:** Two racks had disks of 256, 512 and 1,024 MiB. After a middle one was killed, all its groups went to the smallest, which filled up. They kept one copy, although the largest had room.
- **Cause:** The extra spare of [N248](N248-nearly-full-target.md) needed a failure domain that no member had. With `replicas` domains there is none.
- **Fix:** It may share the domain of the blocked member, which it replaces once it is complete.
- **Not changed:** The first spare is still the server with the fewest groups, so a small one can fill to 1/16 before the others help.
- **Cost:** None beyond that of N248.
- **Test:** `ClusterSpaceTest.CopiesOfADeadServerAreRestoredOnTheLargerServerOfItsRack`.
