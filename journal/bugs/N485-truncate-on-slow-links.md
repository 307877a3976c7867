# N485: A truncate or append times out while the servers' links are slow

- **Found by:** an independent test of the documented limits
- **Symptom:** During a checkpoint that saturated the links, or with a queue of 300 ms, one `O_TRUNC` did not finish in 60 s.
- **Cause:** An attempt lasted 250 ms. Its late reply was dropped, and its timeout closed the connection of all other requests.
- **Fix:** A request stays pending until it has a reply, its primary changes, or its connection has had no byte for 2 s despite keepalives. After 250 ms of such silence a copy takes a detour, and the first answer counts.
- **Test:** `TransactionLoadTest.TruncateAndAppendFinishOnDelayedLinks`
- **Cost:** If a primary answers keepalives but cannot commit, and the managers do not replace its epoch, the other groups hold the file for 11 s instead of 1 s. If it is silent and not replaced, they hold it for 2 s, or up to 8 s after earlier resets of that link.
