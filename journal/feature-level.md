# The feature level

## Problem

Tolerant decoding lets two releases exchange messages, but not agree on an ordering rule or a disk format. Up to 0.4.0, a node's first start converted
its disk, so it could not go back.

## Options

| Option | Why not, or why |
|---|---|
| Features negotiated for each connection | A rule of ordering concerns all members of a group, and a disk outlives its connections. |
| Raising the level automatically once all nodes are new | The last restart would end the way back, before the release has run under load. |
| A set of feature flags | The combinations would need tests, and releases are linear. |
| **One number in the cluster map, raised by a command** | Chosen. The map already reaches every server in order, and a rollback of the managers' data is detected by its revision. |

The level is a key of its own, absent at level 1, so the placement format keeps version 3. A manager reads it before any other value.

## The race with a downgrade

A node can go back between the check and the commit. Closing that window would need a stored release for each node, and a two-phase change.
Each node instead checks the level itself: a manager exits, a starting server is refused, and a running server gets no map and counts as down. The
check of the command then only protects availability.

`ldfs manager recover` rebuilds the map from the servers, and would have reset the level to 1. Each shard therefore stores it in
`recovery.feature_level`. A field in the recovery journal would have been a new disk format, which the previous release could not even read far enough to refuse.

## Tests

A second full build takes minutes. The system test edits seven files by text, compiles eight sources and links them ahead of the libraries, in about 12 s.
That limits its new field to structs with few users, so it is in Hello and Challenge. The simulator covers the other messages: a node of the simulated next release
appends an unknown field to every frame that it sends. Missing and nested fields are covered by the codec's unit tests.

The first swarm run with mixed releases aborted in the test harness, which rewrote a message by decoding and encoding it, and so dropped the unknown field.
