# N157: the removal of one lost server discarded the data of an unmounted disk

- **Found by:** independent tests of the operator's tools.
- **Symptom:** After a power cut, one server was lost and another started on an unmounted disk. `server remove --accept-data-loss` of the first, as status advised, restarted their 11 common groups empty.
- **Cause:** The command discarded each lost group of which the named server had any copy, whatever had happened to the other copies.
- **Fix:** It discards a group only if `replicas` of its servers are named or removed, and no other member has changed its disk. It reports the groups that stay lost. `server accept-data-loss` still discards all.
- **Rejected or failed:** Checking only the last members misses a group that has failed over since, because an entry has no disk ids of its holders.
- **Cost:** With one dead and one really emptied disk, the administrator names both, or also runs `server accept-data-loss`.
- **Test:** `test_removal_of_a_dead_server_discards_no_group_of_an_unmounted_disk` and `test_removal_of_all_members_discards_their_groups`.
