# N197: `ldfs get PATH /dev/fd/1 >> FILE` replaced the file

- **Found by:** an independent test of the operator's tools
- **Symptom:** The file lost its earlier contents, and the shell's later output.
- **Cause:** Only `-` and `/dev/stdout` were written as streams. Other names of a descriptor were resolved to the file, which a rename then replaced.
- **Fix:** `/dev/stderr` and each inherited descriptor in `/dev/fd` or `/proc/self/fd` are streams too.
- **Cost:** None.
- **Test:** `test_get_to_a_descriptor_keeps_the_file_behind_it`
