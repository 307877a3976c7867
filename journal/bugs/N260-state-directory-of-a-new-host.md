# N260: `manager recover` could not create /var/lib/ldfs on a new host

- **Found by:** an independent test of the operator's tools, by reading.
- **Symptom:** The documented command, run as the user `ldfs`, lacks the permission to create its data directory.
- **Cause:** Only the start of a systemd unit created /var/lib/ldfs.
- **Fix:** The server package creates it, unless it exists.
- **Cost:** None.
- **Test:** `test_server_package_creates_the_state_directory`, which runs the script with mocks of its commands.
