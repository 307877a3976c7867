# Holding the rate of a long checkpoint

## The question

On 64 separate servers a checkpoint starts at about 1.5 times the limit, and slows down to 2.4 or 3.1 times (N560). Which rule causes that: the evictions, the link exclusions, the balancer, its limit on borrowed space, or the grants?
What does the traffic model sustain when it runs equally long? One machine cannot tell: its processes share cores and a disk, and the simulator has only a guess of real hosts' stalls.
The effect depends on the worst of many hosts, so the smallest cluster that answers it has the target's 64 servers, and 64 clients to saturate them.

The last question is whether the full 2 TB, which need 235 such servers for their space, now finish, and at which rate.
