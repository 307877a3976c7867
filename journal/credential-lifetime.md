# Revocation, expiry and key rotation

## Problem

A credential is an HMAC under the cluster key, and nothing could end one short of a new cluster.

## Where servers keep revocations

| Option | Verdict |
|---|---|
| In the cluster map | Not built. It would change the placement format and every map update. |
| On each server's disk | Not needed for serving. A server serves only after it has registered, so it fetches the list then. |
| A set that only grows, merged by union | Chosen. No order or leader matters. Each manager compares a digest with each server once a second. |

The union also restores revocations from running servers after the managers' data is lost. That alone was
not enough, because a recovery may restart the servers too, so the key is part of the namespace copy as well.
That was still wrong: the copy is up to 15 s old, and an independent check revoked a credential, killed all nodes,
recovered the managers and used the credential again. Now the sync with a server ends with a durable record in its
recovery journal, and the recovery takes the union of all journals and the copy.

## Errors

The first version refused with `EACCES`, and the client gave up when its primary did so. Two faults followed.
A revoked client whose primary was dead could get no new routes and waited 60 s. And, by reading, a server
of another cluster at a dead server's address also gives `EACCES`, which must not fail a write. The refusal
now has its own errno on the wire, and one from any server ends the wait.

## Rotation

Accepting an old and a new key at once would avoid the stop, but needs a key id in credentials, capabilities
and the handshake, and three rolling restarts. It also keeps a leaked key valid meanwhile. No stored state
depends on the key, so a stop and new files are enough.
