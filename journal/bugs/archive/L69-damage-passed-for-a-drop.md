# L69: a holder's damaged frame passed for a drop of all before it

2027-01-06. Fixed, but for holders of earlier releases. No release had this form of it.

**How it showed.** An independent test of [L67's fix](../recovery/L67-silent-peers-counted-as-lacking.md) found it on real processes. An object had rotted, and so had the holder's first frame of a later segment, which the new replica's search asked for.
The holder was retired, and only 5,205 of 20,000 entries could be read, in 2 runs of 2.

**Cause.** [L62's search](L62-new-replicas-passed-over-a-damaged-object.md) asked for one frame, and a peer gave the same answer whether it had dropped that or could not read it.

**Fix** (`answerSearch` in `upkeep/passing.go`). A replica that cannot give that frame answers from its manifest: yes if it keeps the segment, or has anything older.
The first form of this gave no frame even if it could, which the simulator rejected as a fetch turned away.

**Test.** `TestASearchOfPeersIsNotMisledByADamagedFirstFrame` fails without the fix. The finder's case now reads all 20,000. Another independent test saw 11 ordinary rebuilds, catch-ups and replacements end beside `e42393b`, and found [L70](../recovery/L70-a-search-took-a-fillers-answer.md) and a second form of [H67](../recovery/H67-damage-that-no-peer-could-mend.md).

**Cost.** The yes is a `Fetched` with a doubted frame that has no term. No message changes its form, and earlier releases never ask. They still answer in the old way, so upgrade before you replace.
