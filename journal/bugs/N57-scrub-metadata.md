# N57: Scrub verified neither snapshots nor cached index data

- **Found by:** an independent test of the storage and an independent test of the operator's tools
- **Symptom:** After damage to `*.index` or `checkpoint-*`, a scrub exited with 0. A restart and the loss of the other
  disk then lost the file.
- **Cause:** Directory blocks, applied blocks and root files were read only at a start, and segments through cached
  descriptors.
- **Fix:** `Store::verify_metadata` reads all their copies, reopens the files by name, and rewrites damage from memory.
  The reply waits until the repairs are durable. Once for each shard, it also reads the `recovery.*` files, and
  rewrites damaged ones from memory. For a damaged `namespace-*` file, it has the leader write a new copy.
- **Cost:** A directory listing and the metadata reads for each scrubbed group. Each shard keeps its last snapshot in
  memory.
- **Tests:** `test_disk_loss_after_scrub_loses_nothing`, `test_scrub_rewrites_recovery_files`,
  `test_recovery_after_scrub_finds_the_namespace`, `VerificationTest`
