# N33: a cancelled append was repeated, and `fsync` succeeded

Found by independent tests of the clients and of the connectors.

**Symptom.** After a handled `SIGINT`, Python repeated an append that had taken effect. `fsync` and `close` did not report a cancelled write.

**Cause.** Cancellation destroyed the coroutine before it recorded its outcome, and always gave `EINTR`.

**Fix.** A cleanup in `OpenFile::run_change` records the cancellation. Anything that may be an append gives `EIO`.

**Cost.** `close` fails even if the program has repeated the cancelled write.

**Tests.** `test_mount_cancellation.py`.
