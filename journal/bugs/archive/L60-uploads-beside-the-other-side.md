# L60: a forced restart uploaded its segments beside the other side's

2027-01-05

**How it showed.** In story 1201112. The archive had one side of a fork, and a hole before the fork. A survivor of the other side filled that hole, and then added its own later segments after the archive's.
Only then did the command say that the archive held another log, by when it held parts of both.

**Cause.** Before an upload, the archive was compared only as far as its own replay reached, and from where the survivor's log records no more segments as archived. What lay between was taken on trust.

**Fix** (`hasOtherFramesBesideAHole`). Each object beside a hole is compared with the survivors' committed frames first. If one differs nothing is uploaded, and the holes are `DAMAGE`.

**Test.** That story, which fails without it.

**Cost.** Two more objects are read for each hole. An object of which no survivor has any frame cannot be compared so.

**Review.** An independent review saw the story fail with the fix undone, and found no fault by reading. One object that differs keeps every hole from being filled, even those before the fork.
