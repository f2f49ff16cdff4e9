# t-reads-1: one trimmed stream stopped a cursor at 0 under `delete_old`

2027-01-09. Fixed. Found by an independent test of cursors, at 4e4c1647.

**How it showed.** `delete_old` took an entry of one stream, another stream was trimmed whole, and then a cursor was set to 0. Once `delete_old` had gone on,
a read of both got 410, though each alone got 200.

**Cause.** A read keeps the log's floor as it was when the cursor was set, to tell old losses from new. An index that has expired no longer says where its entries lay, so
for it that floor counts as 0. But all of a read's streams shared one floor, so the other stream's old loss counted as new.

**Fix.** Each stream has its own `formerFloor`. It costs 8 bytes for each stream of such a read.

**Test.** `TestDeleteOldStopsAPrefixAtZeroOnlyForItsOwnEntries`, whose log now has such a stream.
