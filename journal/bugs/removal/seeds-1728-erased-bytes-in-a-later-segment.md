# seeds-1728: erased bytes stay in a later segment

2027-01-09. **Fixed for blocks that land on a frame. Open for others.** Found by the simulator, at seed 1728 with `--kafka`, at d93ecbac.

**Cause.** The disk misdirected a block of segment 7, with the value, over a frame of segment 70. Four seconds later an erasure deleted the segments before 66, and ended.
The scrub had yet to come by. On a large disk that can take a day.

**Fix.** After its wipe, a node reads back all of the log that it keeps, and waits for any repair, before it says that it has wiped.
No file that is dropped during an erasure is reused, since those are not read back.

**Cost.** Each node reads its log once for each collection that serves an erasure. Most of that is what the collection has just written.
An erasure now waits for a node that is filling a gap. A restart does not repeat this for erasures that its checkpoint knows to have ended.

**Test.** `TestAnErasureRemovesABlockThatWasMisdirectedOverAFrame`. Its first version erased without a trim, so the collection rightly kept the entry. We took that for a reused file.

**Still open.** A block that lands beyond a segment's last frame, in a spare file, in a range that was given up, or in a file that is no segment.
`TestAnErasureRemovesABlockThatWasMisdirectedBeyondTheFrames` is marked. Zeros over those parts would race the log's own writes, the shrinker and the reuse of files. That was not tried.
