# N708: with one replica, encoded files were unreadable after a restart without one server

**Found by.** An independent test of the core. `ldfs encode` succeeded with `replicas = 1`. After a restart of the manager with one of six servers down, every call timed out.

**Cause.** A server quorum may omit two hosts only with `replicas = 2`.

**Fix.** A cluster with one replica refuses to encode. Widening its quorum would not keep the promise either: its namespace journal and the mirror are on one disk each, and a new leader needs one of them to find the journal's end.

**Cost.** Such a cluster cannot use parity. No release has allowed that.

**Test.** `EncodingFaultTest.ClusterWithOneReplicaRefusesTheEncoding`.
