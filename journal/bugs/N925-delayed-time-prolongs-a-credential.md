# N925: paused servers accepted an expired credential

**Found by.** An independent test of the second fix of N269, which caused it.

**Symptom.** All servers were paused for 15 s, and the manager was killed meanwhile. A credential then worked until 14 s after its expiry.

**Cause.** The manager's last time had waited in each server's socket, and the server took it for the present.

**Fix.** A delay can only make that time too early. So a server moves its time back only as far as its own wall clock has gone back too. It moves it forward as before.

**Cost.** If a server's clock and the median were both ahead, that server keeps the late time until its own clock is corrected. A server whose own clock is behind can still be set back by a delayed message.

**Test.** `CredentialClockTest.DelayedTimeProlongsNoCredential`.
