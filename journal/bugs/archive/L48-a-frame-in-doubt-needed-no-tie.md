# L48: a frame in doubt was joined to the log with no tie

2027-01-05

**How it showed.** In a review of [L43](L43-a-spare-frame-of-the-other-side.md). The log had forked, and the longer side had lost a frame without entries. One survivor of the other side held its own in doubt, and a second
knew it to be committed. `force-restart` kept that frame, and reported nothing. Without the second it said `DOUBTED`, and wrote a seed with no flag.

**Cause.** A frame in doubt was spared the tie, since it was "weighed by other means". One of those was the word of any survivor, tied or not.

**Fix** (`isTied`). Such a frame needs a tie too: its survivor's, or the index, the state's digest or a tied survivor's copy.

**Test.** `TestAFrameInDoubtIsNotTakenOnTheWordOfTheOtherSide` fails without it.

**Cost.** A sound survivor's uncommitted tail can need `--trust-unchecked` to fill another's gap. A tied survivor's frames beneath its own snapshot are still kept, as `DOUBTED`.
