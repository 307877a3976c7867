# N278: without managers, the close of a written and locked file takes 6 s

- **Found by:** an independent test of the clients, as a lead. Release 0.3.0 has it too.
- **Symptom:** The manual promises at most 3 s.
- **Cause:** The update of the modification time and the release of the locks each waited for 3 s.
- **Fix:** After the first wait has expired, the release is sent in the background at once. No attempt failed.
- **Cost:** After an outage of 3 to 6 s, such a close returns before its release is visible, as that of an unwritten file already did.
- **Test:** `test_close_of_a_locked_file_waits_once_without_managers`.
