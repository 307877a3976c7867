# N273: one flipped bit stopped all managers for 90 s

- **Found by:** a rare failure of `test_each_damaged_file_is_repaired[restart_managers-database]`. 0.3.0 has the same timeout.
- **Symptom:** The first manager's etcd answered, but no transaction returned, and a client timed out. The damaged file was not kept; a flip in `consistent_index` gives the same log.
- **Cause:** etcd skips every entry up to that index. Only the timeout for loading the files ended the start.
- **Fix:** Once the member answers, it gets a quarter of that timeout to apply an entry. Another manager then starts, by the rule of N232.
- **Rejected:** Reading the index needs a parser of etcd's database. Damage that hangs etcd before it answers still costs the whole timeout.
- **Cost:** A start is repeated if no transaction takes under 2 s for 23 s.
- **Test:** `EtcdMemberTest.MemberThatSkipsAllEntriesFailsBeforeTheStartTimeout`. With that flip, three real managers served within a client's timeout in 6 of 6 runs, and not in 1 run without the fix.
