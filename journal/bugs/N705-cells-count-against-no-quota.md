# N705: the cells of sparse or truncated files counted against no quota

**Found by.** An independent test of the core. A user with 12 bytes of usage filled 590 of 768 MiB, by encoding files with one byte at offset 48 MiB.

**Cause.** Accounts counted only live extents. A shadow stores holes and the padding of its last stripe, and stays whole while one byte needs it.

**Fix.** A file counts at least half of the padded sizes of its shadows. The transaction that adds a shadow fails with `EDQUOT` if that raises a usage past its limit. So cells take at most three times the bytes that are counted.

| Option | Verdict |
|---|---|
| The whole size of the shadows | Rejected: the padding would raise the usage of almost every encoded file, and a second encoding would double it for a while. A user at the limit could not encode. |
| The size without the padding | Rejected: a file of one byte takes 1.5 stripes. |
| Only the largest shadow | Rejected: interrupted encodings can leave one shadow for each group. |

**Cost.** Counting a changed file reads one more key. `ldfs du` exceeds `st_blocks` for such files. A second encoding briefly counts the padding, so it can fail at the limit.

**Tests.** `EncodingQuotaTest`. The simulator's usage check expects the new value exactly, and computes it from the managers' stored records.
