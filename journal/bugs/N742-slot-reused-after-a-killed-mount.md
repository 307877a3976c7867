# N742: a failed write stored the bytes of the rank's next call

**Found by.** An independent test of the clients, before the code was released.

**Cause.** A killed mount's sockets still refer to the pages of a slot, and the library refilled them for its next call. The servers' checksums miss that if each block ends with its own CRC32C.

**Fix.** The library never reuses a slot whose step has failed with `ECONNABORTED`.

**Cost.** The process loses one of its 32 slots for each such call.

**Tests.** `test_slot_of_a_killed_mount_keeps_its_bytes`.
