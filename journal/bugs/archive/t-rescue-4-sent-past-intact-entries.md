# t-rescue-4: after `give-up`, readers were sent past intact entries

2027-01-09. Found by an independent test of the rescue tools.

**How it showed.** Only index 400 was given up. A read stopped after 386, and named 401 to go on from.

**Cause.** A turn of a read fails as a whole. After a loss each turn kept to one segment, which is enough only if the whole segment is lost.

**Fix** (`endOfSameFate`). Such a turn also ends where a part that was given up begins or ends. The second matters where intact entries lie between two losses.

**Test.** `TestAReaderThatGoesOnWhereItIsToldMissesOnlyWhatWasGivenUp`. **Cost.** A reader is stopped once for each lost part, where it was once for each segment.
