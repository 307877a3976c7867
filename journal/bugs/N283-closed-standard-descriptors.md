# N283: `ldfs get PATH -` succeeds with a closed standard output

- **Found by:** an independent test of the operator's tools, as a lead.
- **Symptom:** With closed standard descriptors, `get` of an 8-byte file exited with 0, `put -` hung, and `ls` aborted.
- **Cause:** The program's own descriptors, such as an eventfd, got the numbers 0 to 2. Any command, also a server, then wrote its output or log into them.
- **Fix:** `main` reserves each closed one. `/dev/null` for standard input was rejected without a trial: `put /dev/stdin` would reopen it, and replace the destination with an empty file.
- **Cost:** None.
- **Test:** `test_transfer_with_a_closed_standard_stream_fails`.
