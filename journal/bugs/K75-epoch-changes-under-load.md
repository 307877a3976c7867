# K75: the balancer keeps changing epochs on 12 saturated servers (open)

- **Found by:** three benchmark runs on separate machines ([record](../replication-window.md)).
- **Symptom:** 123 to 182 epoch changes in a healthy checkpoint, against 30 to 64 earlier on other machines. No call failed.
- **Cause:** Unknown for those runs.
- **Measured:** `ldfs_simulate --seed S saturation --servers 12 --clients 8 --writers 144 --seconds 12`, seeds 1 to 4, with noisy hosts and a killed server:

  | | Epoch changes | Checkpoint | Evictions |
  |---|--:|--:|--:|
  | Without the control | 32 | 30.0 to 31.7 s | 0 |
  | With it | 184 to 227 | 18.4 to 20.3 s | 0 |

- **Not changed:** In the simulator, as many changes shorten the checkpoint. Whether they helped or harmed on the real machines was not measured.
- **Test:** None fails for the count alone. [K57](K57-hidden-saturation.md) has the test of late convergence.
