# N14: a recovery failed on an added manager

- **Found by:** an independent test of the operator's tools.
- **Symptom:** It said that no server had connected.
- **Cause:** Servers offered their data only to the addresses of their start.
- **Fix:** The managers' addresses accompany each history that a server accepts.
- **Rejected or failed:** None.
- **Cost:** None.
- **Test:** `ManagerHistoryTest.ServersOfferTheirDataToManagersThatWereAddedLater`.
