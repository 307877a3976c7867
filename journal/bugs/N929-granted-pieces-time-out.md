# N929: granted pieces time out on a saturated link (open)

**Found by.** An independent test of the fix of [N911](N911-many-calls-on-a-saturated-link.md). It is no regression.

**Symptom.** 64 ranks of one node each overwrite 7.8 MB through 50 Mbit/s, on 16 servers that another node has just written at full speed. That takes 84 s. Through the C API, 32 and 49 calls timed out; on a mount 27, and under `ldfs run` 2. Four ranks write the same bytes without an error.

**Cause,** by reading. A timeout is renewed only while its piece waits for a grant. Each server sizes its grants by its own rate, so their sum can exceed what the client's link carries in one timeout. The first timeout then resets its connection, and that connection's other pieces are sent again.

**Status.** Not attempted. A sent write could be renewed at its connection's replies, as a long read is, but the server and the conflict rule use the timeout that it was sent with. Or a client could limit its granted bytes to what it has lately sent in a part of the timeout.

**Test.** `SaturatedLinkTest.KnownFailureGrantedWritesTimeOutBehindEachOther`.
