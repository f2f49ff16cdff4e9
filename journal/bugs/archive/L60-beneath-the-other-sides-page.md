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
