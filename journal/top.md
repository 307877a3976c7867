# Where `ldfs top` gets its figures

## Problem

The metrics show that a checkpoint is slow, but not which file, user, client or server is the cause. Labels for 4,000 clients
would be unbounded, and the metrics endpoint has no authentication.

## Decision

Each shard counts its own requests by file and session in a bounded table, and the command merges the tables when somebody
asks. Nothing is sent or stored otherwise. Counting one write with one backup, among 4,000 sessions, took 37, 39 and 43 ns of
CPU time in a loop of 10 million with a warm cache. A capability grew by 4 bytes, and the handshake by the client's name.

Rejected by reasoning, without being built:

| Option | Why not |
|---|---|
| Clients report to the managers | 4,000 reports a second, and a paused client reports nothing. It would show the client's network latency, which is now missing. |
| Tables in each heartbeat | Costs as much when nobody looks. |
| Clients named by address | Processes of one node, and relayed connections, would look alike. |
| The slowest server by its latency as primary | A slow disk delays its partners' writes as much as its own; with two servers they tie. The latency of its acknowledgements as a backup separates them. |
| The slowest client by its latency | A server sees only short latencies of a throttled client. Its mean rate shows it. |
