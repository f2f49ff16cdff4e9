# L61: frames in doubt are kept though the archive has the committed ones

2027-01-05

**How it showed.** In story 1511149, before the fixes for L59 and L60 as after them. A reverted leader held its own frames in doubt beneath a snapshot, from the last of segment 27 to the end of 28.
No given disk had the committed ones. The archive had segment 28, and lacked 27. `force-restart` listed the entries as `DOUBTED`, and reported as `DAMAGE` that the archive had another frame, which was committed.
The story went on regardless, through a second forced restart. A replica of the last cluster then called itself whole without the committed frames of segment 28, and could not read the log from its start,
since two of those frames had index blocks. The archive still had them.

**Cause,** by reading. `checkDoubt` asks the other survivors and the index about a frame in doubt, but not the archive. `firstOtherFrame` found the difference, and only reported it.
With no other copy in reach, the new cluster [believes such frames](../recovery/L22-reverted-with-its-memory.md#what-is-left).

**Fix** (`checkDoubts`). If the archive has other frames beneath what is known to be committed, and those that would be kept there are in doubt, `force-restart` refuses, even with `--despite-damage`.
It names the survivor to leave out, or `restore`. Only `--trust-unchecked` goes on, as [for sources that nothing ties](W21-two-logs-joined-into-one.md#a-join-takes-a-consent-of-its-own), and then with the old outcome, of which the refusal warns.
If none of those frames has entries or an index block, on either side, no reader needs them, and the difference is still only `DAMAGE`.
To have the seed carry the archive's frames would keep more, but the archive may be of [the other side of a fork](L43-a-spare-frame-of-the-other-side.md).

**Test.** `TestFramesInDoubtGiveWayToThoseInTheArchive` tells that story, and fails without the fix. Its operator now follows the advice: `restore` in some fates, and another survivor alone in the one that goes on.
It depends on the story's seed, so a change that reshuffles the stories can make it pass for nothing.

**Cost.** To leave the survivor out gives up what only it holds. In that story `restore` keeps 124 of 153 entries, and `found` says that the survivor's log is longer.

**Review.** An independent review read the fix, saw its test fail without it, and found no fault. It only reads and refuses, and the command makes no seed after that error. The review told no new stories. By reading, it has two limits:

- `--trust-unchecked` is one consent for several risks. An operator who gives it for another reason never sees this refusal, though the report still says `DAMAGE`.
- It compares only what it can read of the archive: not the frames behind damage in a segment, and none if the archive could not be used.

**2027-01-09.** The first limit is gone: this risk has a flag of its own, `--keep-doubted`. Each story that meets the refusal now requires that `--trust-unchecked` does not lift it, which 7400311 failed before.
Story 1511149 had ceased to meet the refusal, so the test had been passing for nothing. It now says so if that happens again.
