# N104: one slow disk delayed all changes of names

- **Found by:** an independent test of the operator's tools.
- **Symptom:** Each `mkdir` took as long as a write on the slowest of the three holders of the copy.
- **Cause:** An append waited for all `replicas` + 1 holders.
- **Fix:** Once `replicas` holders have a frame, the extra one gets 0.5 s, or as long as they took, and is then dropped. The next periodic update prefers another server. No change waits for the removal of older copies.
- **Rejected or failed:** A holder that lags without a limit would need a queue of frames.
- **Cost:** One rewrite of the copy for each dropped holder, at most every 15 s.
- **Test:** `ManagerHistoryTest.SlowHolderDelaysOnlyOneChange`.
