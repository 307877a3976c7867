# Storing, placing and reading cells

[The internals](../docs/internals/parity.md#cells) describe the result, and [the benchmarks](../docs/internals/benchmarks.md#parity) have the figures. [Replacing a file's copies](parity-files.md) has the other half.

## Problem

Two copies use half of the raw capacity, and two lost disks that share a group damage every retained checkpoint. The aim was 8+2 in at most 1.3 times the size, with a restore at 0.8 of the rate of two copies,
and at 0.5 with two servers dead.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A codeword | One stripe | Eight stripes of a group, with whole stripes as cells: a healthy read would need one request, but each degraded one would read eight stripes that no neighbour needs. |
| A shadow's inode | Derived from the file's inode and the generation | An allocated one needs a signed reference for each read, and the namespace must delete it with the file. |
| The code sets | One table for each code, with four sets for each server | 1,024 entries of their own: 853 groups in each store of a cluster of 12, each with its index pages and its row in the heartbeat. |
| A move | The target completes its copy, and then the table changes. Nothing else is stored. | Changing the table first, with a stored source: after an outage of three servers, their return would find the table pointing at empty disks. |
| Dropping a former position | On the leader's request, which names the table's revision | Whenever the map names another owner: a recovered table may be old, and the server would delete the only cell. |
| The audit | Bytes in the index against a closed formula, for each position and shadow | Looking up each stripe at each change of the list |
| A slow server | Erased after an unanswered keepalive, or after 3 s | Decoding after a fixed 100 ms: under saturation each late request would cause eight more. |

## The restart without two servers

After a restart of all nodes, the managers wait for a server quorum, which omitted at most one failure domain. An encoded file was then intact, but unreadable until `ldfs server remove --accept-data-loss`.
A cluster with a code table now accepts two absent hosts, and in exchange records its changes on three. A unit test checks that every quorum meets every recording set, and a scenario restarts without each pair of seven servers.

This is weaker than before in one case, which the internals state: a map change and the mark of a partial mirror are not delayed until the third host has them. Delaying them would add a synced round trip to each failover.

## What failed

- Each degraded read of `libldfs.so` crashed, while all tests of the `ldfs` program passed. The library links libcrypto statically, whose Curve448 code has its own `gf_mul`, and the linker preferred it to ISA-L's. The benchmark's list
  restore found it. The codec now multiplies its matrices with `ec_encode_data`, and a system test reads through the C API with two servers dead.
- A position could move while an encoding stored its cells, and the new owner knew nothing of that shadow. Tables now change only between encodings, and by one position of a set at a time.
- The simulator found that the health never returned after three lost cells and `accept-data-loss`. The table now lists the shadows whose loss is accepted.

## What limits the restore

Reads of whole stripes meet both aims. Reads of 47,008-byte records miss both, on a machine where the CPU is the limit.

- A record costs the request to the primary with its confirmation, and then 1.36 requests for cells. For 1 GiB of single records on a loaded machine, the servers used 6.7 CPU seconds against 4.7, and the clients 3.6 against 2.4.
  The profile is flat: checksums and copies are 8% of the servers' time, and the rest is the cost of each message.
- Skipping the primary would remove that, but needs a proof that no write has finished before the read started. A lease would depend on clocks. One lookup at the leader for each list call would work, but
  puts the leader on the restore's path, at thousands of requests a second.
- With 2 of 12 servers dead, a sixth of the bytes is decoded from eight times as many, unless the call needs the whole stripe anyway. That is 2.17 times the traffic, so such a restore reaches at most 0.46 of a healthy one
  where bytes are the limit. It shrinks with the cluster: 1.22 times with 64 servers.

Not tried: fetching the cells while the primary is asked, which saves the second round trip but no CPU.
