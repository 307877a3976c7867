# N467: one mistaken start of a manager made a server refuse its own disk

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A manager was started on the data directory of a server with two shards. That server then said that the directory belongs to a manager.
- **Cause:** The manager wrote `state.json` into any directory. The server recognized its own directory only by the top-level `identity` file, which a disk with several shards lacks.
- **Fix:** Both use one test for a server's files, which includes the shards. The manager refuses such a directory before it writes anything, and the server ignores a `state.json` that is already there.
- **Cost:** None.
- **Test:** `test_a_manager_leaves_the_data_directory_of_a_server_unchanged`.
