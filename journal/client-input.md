# Review of the fields that clients supply

## Problem

A resent unlink got the stored success of its request number, and the manager then announced the inode that the resend
named. Any user could delete any file's data. The simulator's clients were all honest, so no seed could find it.

## Decision

Effects outside etcd derive from the writes of the committed transaction, never from the request or the reply. A stored
result also has a digest of its request, so a reused number gets `EINVAL`; the digest is only a CRC, because nothing depends
on it. Every simulator seed has an unprivileged client that breaks the rules.

| Field | Finding |
|---|---|
| `expected`, `expected_target` | The deletion above. Fixed. |
| `ticket` with `payload_source` | A truncate near the maximum size has the range of a valid piece. A write could use its ticket, got its empty payload, and aborted the primary. Fixed. |
| `location` of a listing | Returned attributes and link targets without search permission. Fixed. |
| `user` | A node could send a million gids. Limited to Linux's maximum. With none, a new file kept its setgid bit for group 65534. Fixed. |
| `location.base`, `start_after`, `mode`, `stripe_size`, `access_mask`, times | Checked, masked or harmless. |
| `capability`, `group`, `range`, payload checksum | Signed or checked. |
| `request_number`, `low_water_mark` | Scoped to a session that only its own client can prove. |
| `fence`, `elapsed`, `timeout`, `conflict_count` | Clamped. A false value reorders only writes to a file that the sender may overwrite anyway. |

Not fixed, because each needs quotas or a cryptographic hash of every payload:

- A user can fill etcd or the servers.
- On the `direct` route, a writer can stage other bytes with the same CRC32C, so that the copies of a file that it may write
  differ. By withholding a staged payload it delays its group for 200 ms.
