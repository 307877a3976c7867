# `put -r` and `get -r`

**Problem.** Archiving a run needed a mount and `rsync` or `tar`, which copy one file at a time and pay several round trips to the managers for each.

**Design.** One copier serves both directions, through an interface with a local and a cluster implementation. Its jobs are threads that block, since local calls block anyway. They share up to 16 clients, because each client has a connection to each server. The jobs of one large file take its 4 MiB parts in turn. Directories are addressed by descriptor or inode, so a symbolic link that replaces one cannot redirect the copy.

| Question | Choice | Rejected |
|---|---|---|
| What is complete? | A file is written under a temporary name, synced, given its time, and renamed. Equal size and time then prove it. | Writing in place: parallel parts reach the full size first. A state file: one more thing to lose. |
| Temporary names | A checksum of the final name, and a random part. A later copy removes those of its own names. | A fixed name: of two concurrent commands, one could rename the other's partial file. |
| An existing destination | See below. | As `cp -r`: the repeated command would copy everything again, one level deeper. Always the copy itself: `put -r run /archive` would replace files in `/archive`. |
| Holes | `SEEK_DATA` locally, [the servers' maps](holes.md) in the cluster, and blocks of zeros are never written. | |

An unfinished directory has mode 01700, which `mkdir` sets atomically. A finished one has its source's time, or has only names of the source, one of them with the same time. A destination that shares names with the source and fits neither is refused, with the two explicit spellings. That guess replaced files, and [is gone](bugs/N440-copies-guess-their-destination.md).

**Measurements.** 4 servers on tmpfs and one 32-core host, which other work kept at a load of 40 to 100. Only the ratios mean anything. A checkpoint of 4 GiB, alternately, with 32 jobs:

| Command | Seconds |
|---|---|
| `bench restore`, 32 readers | 9.7, 8.3, 9.1 (3.4 to 3.5 at a lower load; 3.9 with lists of 64) |
| `get -r` to ext4, with its sync | 1.6, 1.5, 1.8 |
| `get -r` to tmpfs | 2.8, 2.5, 3.3 |
| `get` to tmpfs | 3.4, 3.2, 3.6 |

20,000 files of up to 8 KiB: `put -r` took 70 s with 32 jobs and 33 s with 128, a repetition 8 s, and `get -r` 15 s (one run each). A file costs three commits, so the time is latency, and the default became 64 jobs.

**A wrong guess.** The first version took 7 to 10 s for the checkpoint on tmpfs, and the inode lock of buffered writes was blamed. So large files got `O_DIRECT`, and on tmpfs a mapping, which changed nothing. The cause was that a single file was copied before the threads had started. The gain of the mapping alone is in the last table.

## Links, attributes and interrupted files

| Question | Choice | Rejected |
|---|---|---|
| Hard links | The first name that a job meets is copied. The others wait without a thread, and then link to its path; the inode is checked afterwards. | Keeping its directory open: a descriptor for each directory whose files have links elsewhere. |
| Attributes that the destination refuses | The file is kept, and the command fails. | Dropping the file: the bytes are worth more. |
| Progress in a large file | In its temporary name: a hash of the source's inode and times, and the offset below which it is synced. It is renamed after 64 MiB, at most once a second. | An extended attribute: not every destination has them. Comparing the partial file: that reads the source again. |

A partial file is resumed only if it belongs to the caller, and by a rename, so two commands cannot both take it. The previous writer [is excluded too](bugs/N949-paused-copy-writes-into-a-finished-file.md). After `ENOSPC` it is removed.

## The round trip of a run

A tree had 100,000 files of up to 4 KiB, 1,000 hard and 1,000 symbolic links, ACLs, attributes, a checkpoint of 1 GiB and a sparse file. The three tools ran at once, each one time, with 4 servers on tmpfs and a load of 50 to 150.
The comparison covered bytes, modes, owners, modification times, links, ACLs and attributes.

| Tool | Seconds in | Seconds out | Result |
|---|--:|--:|---|
| `ldfs put -r`, `get -r` | 77 | 38 | Identical. A repeated `put -r` took 17 s, and `get -r --verify` 24 s. |
| `rsync -aHAXS` | 2,232 | 635 | Identical |
| `tar -S --acls --xattrs` | 1,406 | 818 | [Four entries differed](bugs/report-dated-before-a-preemption.md); the two that were printed had a wrong time. The holes were filled, since that commit had no true `st_blocks`. |
| The same after the fix, in a later run with 16 `tar` processes | 309 | 177 | Identical, with the holes |

Neither Debian 12 nor conda-forge has mpiFileUtils, so `dcp` and `dsync` have not run.

A checkpoint of 2 GiB, in four alternating runs at a load of 90, in seconds:

| Command | Runs |
|---|---|
| `bench restore`, 32 readers | 5.89, 5.11, 5.92, 5.72 |
| The same in lists of 178 | 1.46, 1.04, 1.34, 1.10 |
| `get -r` to ext4, with its sync | 1.09, 1.06, 1.25, 1.20 |
| `fio` writes as much to that disk | 1.38, 1.29, 1.45, 1.46 |
| `get -r` to tmpfs | 1.68, 1.66, 2.57, 1.81 |
| The same without the mapping | 2.69, 2.40, 2.69, 2.57 |

So `get -r` has 0.9 to 1.3 of the rate of a restore in lists when it writes to the disk; four earlier runs gave 0.6 to 1.0. To tmpfs it has 0.5 to 0.9, and over three quarters of its CPU time is in the kernel, mostly for the new pages.
