# L43: a spare frame of the other side of a fork was kept without a word

2027-01-05

**How it showed.** In a review of [L32](L32-a-spare-frame-was-given-up.md). The log had forked within a term, the survivor had lost a segment, and the archive had the other side's object for it, unrecorded.
Its frames had no entries, so the index could not contradict them. They went into the seed.

**Cause.** A spare frame was taken unless something contradicted it. [L28](L28-two-sides-joined.md) had ended that for every other source.

**Fix** (`lastKnown` in `rescue/ties.go`). That frame, or a later one of its object, must be one that the index, the state's digest or a tied survivor identifies. Otherwise it is [refused](W21-two-logs-joined-into-one.md#a-join-takes-a-consent-of-its-own), or with `--trust-unchecked` `JOINED`.

**Test.** `TestASpareFrameOfTheOtherSideIsNotKeptUnnoticed`. Story 32375 meets it too, with frames that have entries and a lost index block.

**Cost.** An honest spare frame needs the flag if the survivors have lost the rest of its segment, and the index says nothing of that.

**Review.** An independent review found no fault in it, and its test fails without it. Two other ways round a tie were open: [L48](L48-a-frame-in-doubt-needed-no-tie.md) and [W37](W37-tied-by-its-own-upload.md).
