# L60: segments from before a fork cannot be checked

2027-01-09. **Open.** Found by [rescue story](../../decisions/archive/rescue-stories.md) 2031839.

**How it showed.** The log forked in segment 52, and the archive had the other side, with its page of hashes for 0 to 63. The survivor had 65 to 70. Its cluster served none of 0 to 51.

**Cause.** The state has only the hash of the kept side's page. That page needs the hashes of the kept side's 52 to 63, and those segments and their records are on no device.

| cure | why not |
| --- | --- |
| Follow the frames' links, as was proposed | The chain from 51 to 65 runs through the lost segments. |
| Compute the page from the survivor's records | The records went with the segments that follow their own. |
| Start the hashes afresh | Nothing that is left says where the fork is. The other side's frames have the kept side's terms, and would be served in their place. |

None was built beyond a trace of the story, with the oracle's excuse taken out. The devices would be just the same if the fork were earlier in that term, so to serve those segments is a guess.
Only segments from before the dead cluster's own seed are certain, if the archive has a signed state of that cluster. Their hashes could go into the seed as exceptions. That is the next thing to try.

**The oracle** excused any range that the report named. It now excuses only frames beneath a finished page of which the kept side has lost a frame.

**Test.** `TestSegmentsFromBeforeAForkAreReadFromTheOtherSidesArchive`.

## 2027-01-10: fixed, with H3

All three cures above try to compute again what the state had thrown away. It now throws it away later.

| option | verdict |
| --- | --- |
| Keep a page in the state until it has been read back from the archive | No cure: the kept side had read its page back, from the copy of the archive that was reverted with it. |
| Keep every page | 1 MiB for 2 TB, but the archive grows by 13 TB a day, and every checkpoint would carry them. |
| **Keep the last 64 pages** (128 KiB, for 256 GiB of log) | Cures L60, unless the kept side outlived the fork by that much. |
| **File a second copy of each page with its first segment** | Cures H3 at any age: one run that takes both copies has left no segment to check. It needs no new rule for purges, which go by an object's number and level. |

The pages in the state are only a cache, checked by their hashes. So replicas that upgraded from different checkpoints may differ in them, and archived states leave them out. That needed no new command.

**A surprise.** Two tests of rescues failed, since the 2 KiB for each page made their tiny states count as large, and halved how often one was archived. That rule now goes by the size of what is uploaded.

The oracle's excuse is gone, and story 2031839 passes without it. The test is now a scripted fork, since a story changes with the replicas' timing.
Pages that an earlier release uploaded still have one copy, and so does one within which a rescue falls.
