# N21: readers found zeros in sequentially written files

Found by independent tests of replication and of the clients.

## Symptom

A writer rewrote its header or reopened the file. A polling reader then read zeros for most later records.

## Cause

The two pieces of a write were ordered only if the client recognized the write as sequential, and it remembered one chain of writes for each open file.

## Fix

Each write of up to one stripe orders its pieces, and the guess is deleted.

## Failed attempts

None.

## Cost

A second commit wait for each single write that crosses a stripe: 4.5% of 47 KB records.

## Test

`AppendTest.EachWriteOfUpToAStripeOrdersItsPieces`.
