# N623: `tar -S` reads a sparse file more slowly than in 0.5.0 (no fix planned)

**Found by.** An independent test, as a lead.

**Symptom.** For a file of 21 MiB with a hole of 1 MiB, `tar -S` took 8.7 s, and 0.5 s with 0.5.0. Each ran once, under `strace` on a loaded machine.

**Cause.** `st_blocks` now leaves out holes, so `tar` treats the file as sparse. It then reads the data in calls of 512 bytes: 40,972 calls instead of 2,163. Each is a round trip to a server, of 186 µs against 159 µs.

**Why it stays.** The new `st_blocks` is right, and a read cache would break the consistency of reads. `tar` without `-S` does not treat a file as sparse. With 0.5.0, `-S` did not detect the hole.

**Test.** `test_tar_reads_a_sparse_file_with_few_requests` counts the requests, and is expected to fail.
