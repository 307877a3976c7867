# N255: a hangup or a file size limit leaves the temporary file of `put` or `get`

- **Found by:** an independent test of the operator's tools, as a lead.
- **Symptom:** A closed terminal during `put` left `.ldfs-partial-*`, which can be as large as a checkpoint. So did `ulimit -f` during `get`.
- **Cause:** `SIGHUP` and `SIGXFSZ` kept their default actions, which end the process.
- **Fix:** `SIGHUP` interrupts like `SIGTERM`, unless it is ignored, as under `nohup`. `get` ignores `SIGXFSZ`, and reports `EFBIG`. No attempt failed.
- **Cost:** The exit status is 1 instead of the signal's.
- **Tests:** `test_hangup_leaves_no_temporary_file`, `test_get_past_the_file_size_limit_leaves_no_temporary_file`.
