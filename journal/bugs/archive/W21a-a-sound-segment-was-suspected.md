# W21a: a second rescue suspected the sound segment before overruled frames

2027-01-09. Found by [rescue story](../../decisions/archive/rescue-stories.md) 2035288.

**How it showed.** A forced restart had overruled segment 44, and its cluster archived its own 43. The next rescue called 43 perhaps edited, and with a survivor that had never been started it was given up.

**Cause.** Where two segments are not linked, the replay suspects the earlier, since an edit looks so. It never asked the survivors, which knew.

**Fix** (`isVouchedFor`). The later segment is rejected instead if a survivor's log has the earlier one's hash, or its next frame or its index names that one's last frame. The link was added for story 5204044, where that frame had no entries. The segment still needs its block list and its signature.

To record in the succession what was overruled was proposed. That would not help after a rescue that could not reach the archive, or did not read that far.

**Test.** `TestASoundSegmentBeforeOverruledFramesIsNotSuspected`.

**Cost.** Each survivor's tail is applied once more, only at such a break.

**Still open.** A `restore` has no survivor to ask, and ends before both segments, with `DAMAGE`. So does a forced restart whose survivors have no hash or link for a segment that ends in a frame without entries.

`TestARestoreKeepsTheSoundSegmentBeforeOverruledFrames` shows what is still open, and is expected to fail.

## 2027-01-10: fixed for a restore

With no survivor, the earlier segment is kept if it matches its block list and has a signature for those contents, which is then checked like the last segment's. That gives an editor nothing: by deleting every
later object it could already have had that segment judged so. An independent review tried it without those two checks, and `TestRestoreKeepsNoEditedSegment` failed. The report still has `DAMAGE`, for the later segment.
