# K30, K74, K75: stalls and role moves that were seen only on separate machines (open)

**Found by.** Earlier benchmark runs. None was rerun there.

| Id | Symptom | State | Record |
|---|---|---|---|
| K30 | Writes stall for 2.6 to 7.2 s behind a network that drops packets. No call failed. | `test_packet_loss_delays_no_call_for_seconds[all]` showed such a stall with random loss in 2 of 6 runs, and passes since the fix of [N205](N205-lossy-client-link.md). | control-on-noisy-hosts.md |
| K74 | Placement did not settle on 331 saturated servers. | Fixed only in the simulator. | restart-at-scale.md |
| K75 | 123 to 182 epoch changes in healthy checkpoints on 12 servers. No call failed. | Not reproduced as a fault: 12 simulated servers of unequal speed make 82 to 203 in their first checkpoint. [K57](K57-hidden-saturation.md) removed one cause of late moves. | replication-window.md |
