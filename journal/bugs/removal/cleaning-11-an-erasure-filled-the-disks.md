# cleaning-11: one erasure in a log of 50 entries filled every disk

**Found by** an independent test of erasure, with the defaults and no archive. Disks with 605 MiB free were full a second after `erase --key`. The erasure never ended, and every append was refused.

**Cause.** An erasure's cut lies eleven segments ahead, so that no reused file keeps its bytes, and the leader seals empty segments up to there. Each kept its 64 MiB.
Short segments were shrunk only where they are sealed by age, which takes an archive.

**Fix.** They are shrunk too once the log has had such a cut. The leader already stops sealing while room is short, so it now goes on as fast as the files shrink.
To count those segments in the room that a collection needs would only have turned the outage into an erasure that never starts.

**Test.** `TestTheEmptySegmentsThatAnErasureSealsDoNotFillTheDisks`.

**Cost.** On nearly full disks an append can still be refused in the moment between a seal and its shrinking.
