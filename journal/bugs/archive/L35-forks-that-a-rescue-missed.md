# L35: a rescue dropped one side of a fork without a word

2027-01-05

**How it showed.** In the [rescue stories](../../decisions/archive/rescue-stories.md), after a majority had been reverted and had committed frames of its own.

| how it showed | fix |
| --- | --- |
| A survivor had lost its checkpoint and been restarted. `found` wrote the other side's seed over what it had committed. | What its frames say is committed counts, whatever the manifest still knows (`committedMark`). `found` passes that on to the new directory. |
| `force-restart --with` was given both sides of a fork across terms, and kept one. | It refuses, as it does within a term (`checkPassesThrough`). |
| The archive had the other side of a fork within a term, and its hashes were taken for the survivor's log. | The last frames that both have committed are compared, and the hashes that the survivor's frames record (`checkArchiveHasTheirFrames`). |
| A hole in the archive was filled from the other side. | Not if a later segment has other frames, or records another hash, or if the index has other digests. |
| Both sides had held an election for one term, and damage hid the later frames. | An early mark of each committed term is checked too. |
| An archived state was taken to rest on the other side's frames. | `bearsOut` compares the digests that the state has. |

The stories also found a refusal where nothing had forked: one survivor had committed a frame that overruled the other's tail, and had then lost it.

**Tests.** The stories that `TestStories` lists under L35.

**Cost.** `force-restart` reads one more segment of each survivor, and the index for each segment that it puts back.

**Review.** The check by the index in `segmentToArchive` had no test. `TestASegmentThatTheIndexContradictsIsNotArchivedOnAnyonesWord` fails without it.
