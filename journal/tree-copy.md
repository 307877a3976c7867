# `put -r` and `get -r`

**Problem.** Archiving a run needed a mount and `rsync` or `tar`, which copy one file at a time and pay several round trips to the managers for each.

**Design.** One copier serves both directions, through an interface with a local and a cluster implementation. Its jobs are threads that block, since local calls block anyway. They share up to 16 clients, because each client has a connection to each server. The jobs of one large file take its 4 MiB parts in turn. Directories are addressed by descriptor or inode, so a symbolic link that replaces one cannot redirect the copy.

| Question | Choice | Rejected |
|---|---|---|
| What is complete? | A file is written under a temporary name, synced, given its time, and renamed. Equal size and time then prove it. | Writing in place: parallel parts reach the full size first. A state file: one more thing to lose. |
| Temporary names | A checksum of the final name, and a random part. A later copy removes those of its own names. | A fixed name: of two concurrent commands, one could rename the other's partial file. |
| An existing destination | See below. | As `cp -r`: the repeated command would copy everything again, one level deeper. Always the copy itself: `put -r run /archive` would replace files in `/archive`. |
| Holes | `SEEK_DATA` locally, and blocks of zeros are never written. | The cluster reports no holes yet, so `get -r` and `--verify` read them. |

An unfinished directory has mode 01700, which `mkdir` sets atomically. A finished one has its source's time, or has only names of the source, one of them with the same time. A destination that shares names with the source and fits neither is refused, with the two explicit spellings.

**Measurements.** 4 servers on tmpfs and one 32-core host, which other work kept at a load of 40 to 100. Only the ratios mean anything. A checkpoint of 4 GiB, alternately, with 32 jobs:

| Command | Seconds |
|---|---|
| `bench restore`, 32 readers | 9.7, 8.3, 9.1 (3.4 to 3.5 at a lower load; 3.9 with lists of 64) |
| `get -r` to ext4, with its sync | 1.6, 1.5, 1.8 |
| `get -r` to tmpfs | 2.8, 2.5, 3.3 |
| `get` to tmpfs | 3.4, 3.2, 3.6 |

20,000 files of up to 8 KiB: `put -r` took 70 s with 32 jobs and 33 s with 128, a repetition 8 s, and `get -r` 15 s (one run each). A file costs three commits, so the time is latency, and the default became 64 jobs.

**A wrong guess.** The first version took 7 to 10 s for the checkpoint on tmpfs, and the inode lock of buffered writes was blamed. So large files got `O_DIRECT`, and on tmpfs a mapping, which changed nothing. The cause was that a single file was copied before the threads had started. The gain of the mapping alone has not been measured on an idle host.
