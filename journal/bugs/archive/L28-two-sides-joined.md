# L28: a forced restart joined two sides of a fork that shared no frame

This needs a log that has forked, as under [L13](../recovery/L13-unwitnessed-rollback.md). A review of [L22](../recovery/L22-reverted-with-its-memory.md#a-seed-was-planted-over-the-other-side-of-a-fork) found it.
Each test is in `replica/joined_seed_test.go`, and failed before the fix.

| how it showed | test |
| --- | --- |
| `force-restart --with` filled one side's gap with the other side's frame, without a word. It was enough that the frame lay after the checkpoint, had no entries, or had lost its index block. | `TestTwoSidesThatShareNoFrameAreNotJoinedUnnoticed` |
| It went on from the other side's archive, if the survivor had lost the frames that differed. | `TestASurvivorIsNotJoinedToTheOtherSidesArchiveUnnoticed` |
| It uploaded one side's segments, and only then refused the two survivors. | `TestTwoSurvivorsThatDifferPutNothingInTheArchive` |

The other two tests there are fixed cases of [L35](L35-forks-that-a-rescue-missed.md), which the review also found.

**Cause.** Sources were taken for one log unless a difference was found, and damage can hide every difference.

**Fix** (`rescue/ties.go`). A source now has to be shown to be of the log. Starting from the source of the last frame, each other is tied as far as the latest frame that it has in common with one that is tied,
or that such a one's checkpoint, index or hash identifies. What is kept from a source beyond its tie is [refused](W21-two-logs-joined-into-one.md#a-join-takes-a-consent-of-its-own), and is not uploaded, without `--trust-unchecked`. With the flag the report says `JOINED`.
Survivors are compared before any upload.

**Cost.** Honest sources need the flag if nothing ties them, as when one survivor's last frame is just the one that the other has lost, and no index covers it yet. That looks the same as a fork.
With two survivors and an archive, what is not archived is read twice as often. No format changes.

**Review.** An independent review showed that a spare frame from the archive needs a tie too: [L43](L43-a-spare-frame-of-the-other-side.md).
