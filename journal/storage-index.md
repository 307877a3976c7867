# The extent index, checkpoints and space

Figures are rough: single runs on tmpfs while other builds and tests overloaded the machine. Memory is the
benchmark's peak resident size, which includes 8 to 16 bytes of latency samples per record of a round.

## Why not RocksDB or LMDB

The store has to run in the deterministic simulator, on our `Disk` interface and without threads, and
`commit()` must not wait for I/O. Neither library fits that, so neither was measured.

The index is one level of copy-on-write pages under a directory that stays in memory. An update to a page
that is not loaded is buffered. That is safe because "the highest version wins" is commutative.

Each page's descriptor lists the bytes that it references in each segment. This one addition lets a
deletion drop whole pages without reading them, lets recovery rebuild every segment's live count, and
lets compaction find live data without trusting any header in its victim.

A tombstone reaches to the end of its file. Rather than a separate table, which every insertion would have
to load too, each page holds a copy of the one tombstone that reaches into it.

| Case | Reopen | Peak memory while writing |
|---|--:|--:|
| 10 million extents in one file | 0.27 s | 441 MiB |
| 133 million extents in 100 files | 1.3 s | 515 MiB |

These used records of 47 and 24 bytes. With 47 KB records a page spans more segments, so its descriptor is
larger; I estimate 100 bytes more for each of 200,000 pages. The reopen time includes destroying the old store.

## Random writes were the hard case

Records of 47 bytes, rotating over 100,003 regions of one file, touch a different page each:

| Version | Records | Peak memory | Longest write | Records/s |
|---|---|--:|--:|--:|
| First | 10 million, overwriting | 1,758 MiB | 2.7 s | 51,000 |
| Limit on buffered updates | the same | 1,130 MiB | 1.3 s | 42,000 |
| The same | 8 million, new | 961 MiB | 0.88 s | 94,000 |
| Plus several passes before the snapshot | the same | 1,270 MiB | 0.68 s | 100,000 |
| Plus a flush after every 4 MiB of pages | the same | 509 MiB | 0.22 s | 73,000 |

The last three took the same CPU time, 60 to 62 s. I first blamed the encoding of pages in the snapshot, but
the extra passes gained little by themselves. Most of the stall went away once the encoded pages were no longer
all copied into write buffers at once.

## Two copies of all metadata

With one copy, one deleted index file costs every group its coverage. If the other replica has any index
damage too, no server can prove that it is complete. Delta encoding makes pages small enough that two copies
leave the write amplification of a checkpoint at 1.007.

The root has four copies, overwritten two at a time. Two alternating slots would fall back to a stale
checkpoint whose segments are recycled. Two identical copies lose everything to one flipped bit plus a power
loss. Writing a new file and renaming it needs free space, exactly when a deletion must be recorded.

## What the tests found

- Each restart opened two new index segments, so the second restart on a full file system could not record a
  deletion. Index segments are now resumed. They may also exceed the capacity rather than wait, since only a
  checkpoint frees space.
- Idle compaction first required 75% garbage, so deleting one of two interleaved files returned nothing. It is
  now 40%. Under load nothing is compacted until space is low, because an overwrite in progress frees its segments
  for nothing.
- Treating every file shorter than its segment as damaged was wrong: a power loss can undo a `fallocate`.
- The index fuzzer crashed on a server name with invalid UTF-8, inside `{:?}`. Debian 12's libspdlog exports an
  unpatched copy of that fmt code, which the dynamic linker preferred to libfmt's. Linking libfmt first fixes it.
- It also overflowed a live count with a page descriptor that claimed 2^64 - 55 bytes. The decoder now refuses that.
