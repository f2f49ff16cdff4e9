# L70: a search of peers took a filler's answer for its own

What this leaves open was ended by [the scrubber](../../decisions/archive/one-scrubber.md).

2027-01-06. Fixed. No release had this form of it.

**How it showed.** An independent test of [L69's fix](../archive/L69-damage-passed-for-a-drop.md) found it on real processes. It is [L68's case](../archive/L68-one-lost-frame-excused-a-segment.md) in the holder's oldest segment: the object was deleted, and the holder's first frame had rotted.
The new replica waited at first, then called itself whole, and the holder was retired. That happened in 3 runs of 4.

**Cause.** The stuck filler and the search asked for the same frame, and an answer names only its position. The filler's no was taken for the search's.

**Fix** (`receiveHolding` in `upkeep/passing.go`). The search ignores a no that a filler awaits, and asks again.

**Test.** `TestASearchOfPeersTakesNoFillersAnswerForItsOwn` fails without the fix. In the finder's case the old disk now stays. Nobody else has tried to break this fix.

**Cost.** Such a search can take half a retry longer.

**What is left.** By reading, a filler's answer that comes after the filler has given up on it, just as a search begins, is still mistaken. A cure needs an ID in each `Fetch`, which changes the protocol. No test shows this.
