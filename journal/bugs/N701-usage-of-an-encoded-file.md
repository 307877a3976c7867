# N701: the usage of an encoded file lacked the bytes of lost groups

- **Found by:** an independent test of quotas.
- **Symptom:** Two disks were lost just after a file was encoded. The file read back whole, but `ldfs du` stayed too low for good.
- **Cause:** Only a group's primary reports its bytes, about once a second, and a restarted group is empty.
- **Fix:** The transaction that marks a file as clean also stores the bytes that each group had at its fence. The server now counts them after it takes that fence; a count from before it could have replaced a correct report.
- **Cost:** None.
- **Test:** `EncodedFileTest.UsageNeedsNoReportOfTheGroups`.
