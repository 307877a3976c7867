# Space after rebalancing

**Problem.** All groups share each log segment. After a growth from N to M servers, an old server's segments
hold 1 - N/M garbage on average: 11% from 8 to 9 servers. Idle compaction needs 40%, so that space stayed in
use until the files were deleted or the disk was nearly full.

| Option | Verdict |
|---|---|
| A lower idle threshold | Log headers count as garbage (20% with 470-byte records), so such files would always be copied once. |
| Compact under load | Takes disk bandwidth from a checkpoint, for space that nobody needs yet. |
| A threshold of 1/16, when idle, after a group is dropped | Chosen. It copies the server's data at most once for each rebalancing step. |

The trigger is not stored: after a restart the remaining garbage waits for the ordinary thresholds.
