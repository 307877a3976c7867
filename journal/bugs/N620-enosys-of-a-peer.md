# N620: a peer's `ENOSYS` would disable an operation of the mount

**Found by.** An independent reading of the code. It was not reproduced on a cluster.

**Cause.** The mount passed any error number to the kernel. After `ENOSYS`, the kernel sends that request no more, and lets `open`, `fsync` and `access` succeed by themselves. It rejects a reply with a number above 511, whose caller then hangs.

**Fix.** Both give `EIO`.

**Tests.** `FuseConnectionTest`.
