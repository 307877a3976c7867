# Shared mappings and later writes

## Problem

A read-only `MAP_SHARED` mapping kept a page for ever once it had read it. On release 0.4.0, a process that mapped a file, read a byte and then overwrote it with `pwrite` still
read the old byte, because a preloaded write bypasses the kernel. An `open`, `fsync` or `close` of the file on the node drops the pages, which hides the fault in most trials.

## Options

| Option | Result |
|---|---|
| Refuse the mapping beside another node's writer | Not built. The writer can open later, and a mapping cannot be refused afterwards. |
| Refuse the writer beside a mapping | Not built. A viewer would fail a checkpoint. |
| Each write waits until the mapping nodes have dropped the pages | Not built. It is the only exact design, but one paused reader would stall all writers. |
| Drop the pages every second | Not built. Each node would keep rereading an unchanged input file. |
| **Drop them after a local write, after a granted lock, and when a poll finds other times** | Chosen. |

Local writes, and programs that synchronize by a lock or by reopening the file, are exact. Others see a remote write once it has changed the modification time and the next poll has run.
No reply can make that exact, since the kernel reads a mapped page without a request. A poll that no manager answers drops the pages.

**Cost.** One lookup per second for each file that a node has mapped shared, and one notification for each local write of such a file.

**Tests.** `test_shared_mapping_shows_a_write_of_its_node_at_once`, `test_shared_mapping_shows_a_remote_write_after_a_lock_or_a_delay`.
