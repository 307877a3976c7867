# An extensible wire format

## Problem

Four releases had four wire versions. A message was its fields in order, and a missing or extra byte was an error, so every
new field needed a stop of the whole site. Hello and `Capability` were verified by encoding them again, so a tolerant decoder
alone would have broken authentication.

## Options

| Option | Why not, or why |
|---|---|
| Protocol Buffers, FlatBuffers or Cap'n Proto | A second definition of every struct, and a new way to reference a 47 KB payload in place as an unchecked range. Not built. |
| A tag for each field | Allows removals, but costs a tag and a branch for each field of the data path. Not built. |
| An encoding for each wire version | Every added field would raise the version and need code. It stays as the way to change a fixed layout. |
| **A size before each struct, and fields appended at the end** | Chosen. It is generic over the existing aggregates, and the size is patched in after the fields, so there is one pass and no allocation. |

The size has 32 bits, because a variable-length one cannot be patched in place. The frame already delimits the top-level struct,
so that has none. As a result the error frame and the first field of Hello are as in version 4, and a 0.4.0 client prints
the new refusal. Small value types declare `kHasFixedLayout`.

An empty `WriteRequest`, with its capability, best of 15 runs of 100,000 on a loaded 32-core host:

| | Bytes | Encode | Decode |
|---|--:|--:|--:|
| Stored encoding | 202 | 205 ns | 156 ns |
| Wire encoding | 205 | 219 ns | 136 ns |

The differences are within the noise of that host. The stored size includes 5 bytes for `ReceivedLayout`. Most of the time goes to one
`std::string::append` for each field, in both encodings.

Stored data keeps its encoding. A frame's body has its own type, `MessageBody`, which selects the decoder, so no call of
`decode()` can pick the wrong one.

## Signatures

Keeping only the unknown trailing bytes of a capability is not enough: a newer node would append its default values to an older
issuer's capability. `ReceivedLayout` also keeps the number of missing fields, and then the encoding equals the received bytes. Keeping a slice
of the frame was rejected, because a cached capability would pin a receive buffer.

## What was missed at first

- The managers store a checksum of each modifying request, and its reply, for resends. The checksum was of the re-encoded request, so a
  resend to a manager of another release would have got `EINVAL`. The reply is now in the wire encoding, and the checksum counts only within a release.
- An MPI-IO open grant has the capability in a 508-byte name, behind a fatal check. A later manager with 18 more bytes would have aborted every
  running mount. An oversized grant is now invalid, and the ranks open the path.
- Servers first ignored unknown messages that have no reply. On a replication link that could skip a record, so they close the connection.
- The larger messages shifted the schedule of `HandoverTest.RollingRestartFailsNoOverlappingWrite/Saturated`, which then had 34 needless `ESTALE` against a limit
  of 30. It had failed 1 of 16 other seeds before. The test was not changed, and passes with the single conflict rule.

## Limit

An empty struct takes 4 bytes, so a vector of them can decode to some tens of times its encoded size. It stays proportional to the frame.
