# N114: Eight zeroed bytes of a recovery file kept a server from starting

- **Found by:** an independent test of the core
- **Symptom:** With zeros over the checksum and length of one frame, each start failed with "malformed encoding".
- **Cause:** The CRC32C of no bytes is 0, so the frame counted as intact, and its empty body did not decode.
- **Fix:** A frame with an empty body is damaged. That also covers the copies of the namespace. The checksum of a root
  file includes its version, so it has no such case.
- **Cost:** None.
- **Tests:** `test_server_starts_with_a_zeroed_frame_header`
