# The namespace's keys, cache and migration

[The namespace format](../docs/internals/namespace-format.md) describes the result. No option here was benchmarked against another.

## Problem

The [namespace journal](namespace-journal.md) needs a migration out of etcd. Hard links, extended attributes, project ids and parity must not need a second one,
but the values in etcd had a fixed layout, and an entry held its file's attributes, so that a file could have only one name.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where attributes are | In one record for each inode. An entry has only the inode and the file type. A lookup pays a second read. | In the entry: a second link would have to move them. |
| Values | Protobuf messages, where a default is absent. Hard links and extended attributes then added two fields and two key letters, and changed no stored byte. | A version byte for each layout |
| Unknown fields | `EIO` | Ignoring them: an older leader would drop a link count when it rewrites the record. |
| The path of an inode | The first link is in its record, and each further one is a key. A file with one name has no extra key. | A key for every link |
| Migration | The old keys never change, so they are the snapshot of the empty journal. A crash repeats the conversion. | A conversion inside etcd, with a stored cursor: more states to recover, and twice the space in etcd |
| Rolling upgrade from 0.4.0 | None. Wire version 5 already needs a stop of all nodes. | |
| Linking RocksDB | Static where the distribution has the archive | Shared: 7 ms more for each start of `ldfs`, which includes each rank under `ldfs run` |
| RocksDB's write stalls | Disabled, because a delayed write would stop the event loop and its heartbeats | |

## What failed

- Debian's RocksDB aborted the manager when its own log file met a full disk. It now gets a logger of ours, and the cache reopens the database after an error.
- A restart of a majority needs every manager's cache, but a manager whose etcd member was a stalled learner served nothing, and so blocked every restart. A manager that waits for etcd now serves its cache.
- A leader whose link dropped large packets never yielded, because its followers still answered small requests. Only a vote or a copy now counts as an answer.
- The journal's client used the role of a client, so its connections took the clients' share of a server's descriptors. It now has the role of a server.
