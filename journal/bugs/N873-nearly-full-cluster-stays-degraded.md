# N873: a cluster that is 85% full stays degraded after slow links and a lost disk

**Found by.** An independent test of the control of slow servers, on commit 878d1246, in 2 of 3 runs. Three runs at 79 to 82% did not show it. No byte was wrong.

**Symptom.** Files are overwritten in lists while the servers' links are slowed in turn, one disk is wiped, and servers pause. A minute after the load, 36 to 43 groups still have one copy, their backfills lack space, and writes time out. Once, three groups were unreadable.

**Cause.** Unknown. The extra copies of holders and substitutes probably take the space that the backfills need, as in K33 and N248. No run had equal links or an older commit.

**Status.** Open, with no test in the repository. That commit allowed a third of the free space to be borrowed, and the limit is a quarter again; the case was not repeated with it.
