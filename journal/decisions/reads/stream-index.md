# The stream index lives in the log

2027-01-04

## The problem

Most of 3,000 readers follow one stream among a million. Reading a rare stream must cost in proportion to that stream,
and neither memory nor start-up time may grow with the log. 2 TB is 32,768 segments, and the archive has no bound.

## Options

Weighed on paper. Only the last was built.

1. **An index file beside each segment.** A rare stream then costs a look-up in every segment: 32,768 reads for what may
   be ten entries. It needs a second level that says which segments hold each stream, and that level grows with the log.
   The files also need their own crash recovery, repair, archive objects and scrub.
2. **Each batch points back to its stream's previous batch.** No files, but readers go forward, and reaching the start
   takes as many reads as the stream has batches.
3. **One index frame at the end of each segment.** Replicated for free, but about 1 MB must be built and committed at
   once 2.3 times a second, in the way of live appends, and it still has the first option's rare-stream cost.
4. **Small blocks of pointers, one stream each, appended as commands and linked like a binary counter.**

## Why the fourth

Block n points back to n-1, n-2, n-4 and so on for as many steps as n has trailing zeros. That is one link a block on
average, a logarithmic number of roots in memory, a logarithmic seek, and a forward scan that reads each block once. The
blocks are ordinary log, so everything that protects the log protects them.

Two things fell out. The whole log is indexed as one more stream, whose pointers lead to frames, so there is no table of
segments and one read path serves every reader. And since each pointer holds a digest of its target, what a reader is
sent is checked back to the replicated state, whatever a disk or the archive returns.

The leader builds blocks from committed pointers only. A first sketch included uncommitted ones, which would have had
to be undone on truncation.

## What it costs

About 15 bytes of log for each batch, and up to 128 pointers of 48 bytes in memory and in each checkpoint for each active
stream, with a cap on the total. A follower that has a gap may hold a batch and lack the block that leads to it. It then
reads from the archive, or sends the reader to another replica.
