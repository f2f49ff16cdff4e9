# L61: frames in doubt are kept though the archive has the committed ones

2027-01-05

**How it showed.** In story 1511149, before the fixes for L59 and L60 as after them. A reverted leader held its own frames in doubt beneath a snapshot, from the last of segment 27 to the end of 28.
No given disk had the committed ones. The archive had segment 28, and lacked 27. `force-restart` listed the entries as `DOUBTED`, and reported as `DAMAGE` that the archive had another frame, which was committed.
The story went on regardless, through a second forced restart. A replica of the last cluster then called itself whole without the committed frames of segment 28, and could not read the log from its start,
since two of those frames had index blocks. The archive still had them.

**Cause,** by reading. `checkDoubt` asks the other survivors and the index about a frame in doubt, but not the archive. `firstOtherFrame` finds the difference, and only reports it.
With no other copy in reach, the new cluster [believes such frames](L22-reverted-with-its-memory.md#what-is-left).

**Open.** No fix has been tried. One would have the seed carry the archive's frames, as it does [spare ones](L32-a-spare-frame-was-given-up.md), and have `found` drop the survivor's.
But the archive may be of [the other side of a fork](L43-a-spare-frame-of-the-other-side.md), so that needs a review of its own. `TestFramesInDoubtGiveWayToThoseInTheArchive` is expected to fail.
