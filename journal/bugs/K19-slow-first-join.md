# K19: a restart of 1,000 machines once took 75 s (open)

- **Found by:** a benchmark run on separate machines.
- **Symptom:** The first etcd learner took 47 s to join, and nothing was served meanwhile.
- **Cause:** Unknown. [restart-at-scale.md](../restart-at-scale.md) has the measurements and the guesses that were ruled out.
- **Fix:** None beyond the backoff, the lower snapshot count and the progress timeout that it describes.
- **Rejected or failed:** Restarts on one machine did not reproduce it. The run was not repeated, because it needs that many machines.
- **Cost:** None.
- **Test:** None.
