# W22: `DOUBTED` left out entries that a reverted leader's frame had displaced

2027-01-05

**How it showed.** In a review of the [rescue stories](../../decisions/archive/rescue-stories.md), whose oracle excused it. A committed frame was lost with its index block, and a reverted leader's frame with fewer entries stood in for it.
The report listed that frame's indexes. The rest were in no frame of the new log, and were named nowhere.

**Cause.** Frames were taken to follow each other if their positions did.

**Fix** (`seam` in `rescue/gaps.go`). Where two kept frames meet and disagree on the next index, the entries between are `DOUBTED`, and that is `DAMAGE`, since one of the two is certainly wrong.
The oracle now requires that each index of the lost frame is listed.

**Test.** `TestAFrameInDoubtHidesNoEntriesOfTheOneThatIsLost`.

**Cost.** None. The first frame that is not archived is not compared with the archive's last here. If the logs parted before it, `found` compares the survivor's earlier frames with the archive.

**Review.** An independent review found no fault in it, and its test fails without it. Since [L48](L48-a-frame-in-doubt-needed-no-tie.md), a stand-in from an untied survivor is refused outright.
