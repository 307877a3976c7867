# `SEEK_DATA` and `SEEK_HOLE`

**Problem.** The kernel's fallback calls a whole file data. `cp` of a sparse file of 1 GiB filled a cluster of 512 MiB, and `ldfs get -r --verify` of 8 TiB of holes did not end.

**Design.** A primary returns a map of a range from its index, under the rules of a read: a confirmed epoch, no prepared transaction and no undecided record. With the last two checks removed,
`LastCopySeekTest` fails. A reply covers at most four index pages and 256 ranges, and says where it ends; the client uses the lowest end of all groups.

| Question | Choice | Rejected |
|---|---|---|
| Unit | 4 KiB, which also merges tiny records | Whole stripes: a file with one record in each would grow 22 times when copied. |
| Which groups? | Those of a window that starts with one stripe and grows 16 times in each round | All groups at once: a near boundary would cost a scan on every server. |
| A long run of data | `SEEK_HOLE` scans the index to its end, with a timeout for each round. Its callers read those bytes next. | Returning the size after some effort: it is permitted, but the holes after a large dense part would be copied. |
| `get -r` | It keeps the last map, for thousands of stripes. | Two seeks for each part, which would be serial round trips. |

**A mistake.** The first version started its search at the given offset. In a block's last bytes it then reported a hole, which a search from the block's start called data. A comparison with a model found that.
