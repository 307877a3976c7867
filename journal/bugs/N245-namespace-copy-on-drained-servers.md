# N245: a shutdown moved the copy of the namespace onto drained servers

- **Found by:** reading the code for [N193](N193-data-on-drained-servers.md).
- **Symptom:** As the active servers stopped, two drained servers got the newest copy of the namespace, which a recovery without them lacks.
- **Cause:** Draining servers filled the holders up to `replicas`, also after their drain had returned.
- **Fix:** Only active servers count as replicas of the copy, also before a change takes effect. Status names `ldfs server resume`.
- **Rejected or failed:** Giving draining servers no copy at all caused [N251](N251-removal-beside-drained-servers.md). Admitting a draining server while it has groups gains little: the groups that have left it take no writes either.
- **Cost:** Creates and renames wait, like writes, while fewer than `replicas` domains have a running active server.
- **Test:** `ManagerHistoryTest.DrainedServersTakeNoChangeOfTheNamespace`. `ShutdownMovesNoNamespaceCopyOntoDrainedServers` recovers after such a shutdown.
- **On the real programs:** Beside two drained servers, `mv` timed out, and a recovery without them restored every name. 0.3.0 acknowledged the `mv`, and the recovery undid it (one run each).
