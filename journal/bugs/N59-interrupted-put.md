# N59: An interrupted pipeline replaced the destination of `put`

- **Found by:** an independent test of the operator's tools
- **Symptom:** Ctrl-C on `producer | ldfs put - /file` left an empty file, with exit status 0.
- **Cause:** The handlers existed only during the copy, and the end of the input could overtake the signal.
- **Fix:** `InterruptWatch` lasts from the create to the cleanup, and `put` and `get` poll for a pending signal before
  the rename.
- **Cost:** A signal during the create or the rename waits up to 5 s for that call.
- **Tests:** `test_interrupted_transfer.py`
