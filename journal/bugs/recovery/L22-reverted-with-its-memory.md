# L22: a virtual machine is reverted together with its memory

2027-01-05

**How it showed.** By reading, and then in package `raft`'s rig. A reverted follower stayed Proven, and helped to elect a log without a frame that it had acknowledged, under strict
recovery too. A reverted leader sealed a second frame under a mark that it had used, and replicas then differed with no alarm.

**Cause.** Every defence against an old disk ran at a start, or applied only to a run that had not been admitted.

**Fix** (`raft/reverted.go`). Every envelope echoes the time, in nanoseconds, of a pulse from its receiver. A replica that does not remember that pulse acts on nothing more: it makes its disk Lost,
drops the uncommitted frames that it sealed itself, and exits. The next run is rebuilt. Any replica that heard it after the snapshot will do, whether or not it holds the forgotten frames.
One that has restarted since has no echo, so a Proven replica also holds peers' saved sightings against its own acknowledgements.
After a peer's silence of 0.6 s, a replica keeps its old echo, and takes no frames of the term that the peer led, until the peer has shown that it saw that echo.

Clocks and broken connections were ruled out as signs. A pause and a partition cause both, and must not cost a replica its vote.

**Tests.** `TestARevertedFollowerElectsNobody`, with a clock that goes back and one that leaps, `TestARevertedLeaderReusesNoMark` and `TestARevertedLeaderIsGivenAwayByASighting`. They copy a running node exactly, by running its history twice.
`tideline sim --mistakes` draws the fault, and found [L38](L38-a-revert-goes-unnoticed.md) and [W24](W24-a-revert-between-two-pulses.md). No real hypervisor was tried.

**Cost.** About six bytes in each envelope, in protocol 7, and 64 KB of memory. A follower that was out of touch with its leader for 0.6 s waits for one exchange of pulses before it takes frames again.

**What is left** is listed under [L13](L13-unwitnessed-rollback.md#under-strict-recovery): nobody in reach [has heard it](W24-a-revert-between-two-pulses.md#what-a-peer-remembers) since the snapshot. A peer that has itself restarted since knows better only if it had saved a sighting, and the terms have not leapt.
It now also [reads the archive's copy of its anchor](L22a-the-archive-tells-of-a-revert.md).

**Review.** An independent review found no way to have a sound replica accused. It found three ways for replicas to hold different entries at one index, with no alarm and a sound majority.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A reverted leader reached one follower that had not heard it since the snapshot. That one later took its frames for the committed ones. | Only the leader's echo was checked, and this follower had none to give. | A follower that restarts, or is back from a silence, gets no frames until a majority has answered a new round of heartbeats. | `TestARevertedLeaderLeavesNoFrameWithAPeerThatKnowsNothing` |
| A leader forgot a frame but no pulse, or restarted before it met anyone. | Frames were matched by their marks alone. | `Replicate` and `Ack` carry a digest. A leader whose own term has two frames under one mark has been reverted. If the term is earlier, the follower stops ([W29](W29-a-false-report-of-lost-entries.md)). | `TestALeaderThatIsRevertedBetweenTwoPulsesCommitsNothing`, `TestARevertedLeaderCountsNoAcknowledgementOfAnotherFrame`, `TestAFrameUnderAReusedMarkIsNeverTakenForTheCommittedOne` |
| The frames that a reverted leader had dropped would fill the gap beneath its next snapshot. | A cut leaves frames on the disk, and a fill looks there first. | They are erased before the cut. | `TestErasedFramesFillNoGap`, `TestARevertedLeaderReusesNoMark` |

That costs about five bytes in each of those messages, in protocol 7, and one round trip to a majority before a returning follower is sent frames.

## Snapshots, votes and loans

**How it showed.** A replica can hold such frames unawares: a reverted leader that restarts before it hears any peer, or a follower whose frames were sent before the leader heard of its silence.
Four paths still went by marks alone.

| how it showed | fix | test |
| --- | --- | --- |
| It was sent a snapshot, filled the gap from its own disk, and kept another frame than its peers. | The frames are in doubt: see below. | `TestAFrameUnderAReusedMarkIsNotKeptBeneathASnapshot` |
| A snapshot that ended within its log committed its frames where they lay. | The snapshot's digest is compared, and the replica stops. | `TestASnapshotCommitsNoOtherFrameUnderItsMark` |
| It borrowed the next frames of the true log. A leader compares only the last digest, so nothing would have shown the one beneath. | A loan carries the digest of the frame that it follows. | `TestALoanExtendsNoLogWithAnotherFrame` |
| It was elected with the votes of the committed frame's holders, under strict recovery too. | A ballot carries the voter's last digest. If that differs, it is a refusal, and the election cannot end unconfirmed. | `TestAVoteByMarksElectsNoLogWithAnotherFrame` |

**Frames in doubt** (`upkeep/doubt.go`). The manifest records the range from the replica's commit position to the snapshot's end. A frame there that the live log wrote is neither
confirmed nor served, and the fill takes a peer's or the archive's. It is never erased, since it may be the last copy. It is believed, one frame at a time, once every peer in touch has looked and has no other,
and the archive has none. That needs every voter's answer or, after five rounds and not under strict recovery, a majority's
(`TestTheLastCopyOfAFrameIsKeptBeneathASnapshot`, `TestAFrameInDoubtIsNotBelievedAgainstAnother`). The index has digests too, but only of frames with entries, and its blocks may lie in the same gap.

At first the manifest kept one range for all snapshots, and every peer had to answer in the same round. Seed 3023, with many snapshots and one fetch served at a time, then
took over 20 minutes to fill its gaps. Now each snapshot has its own range, and answers are kept.

Each of these rules was undone in turn, and its test seen to fail.

**Cost.** After a snapshot, the uncommitted tail is fetched again, and the rest of its segment with it. `Ballot`, `Loan` and `Fetched` have new fields, in protocol 7, and the manifest two, in directory 4.
Under strict recovery, a last copy that is in doubt cannot be read while a voter is down. That is listed as open (`TestALastCopyThatIsInDoubtIsReadWhileAVoterIsDown`).

**Review.** A second independent review found no sound log that a digest refuses, since an unknown digest differs from none. It found five faults where frames in doubt meet the rest.
Each test, in `replica/doubted_test.go`, failed before its fix.

| how it showed | fix | test |
| --- | --- | --- |
| After a forced restart, which is the runbook's way out, the reverted survivor's frame was copied to every empty replica. | A survivor keeps its doubts under a seed. Its uncommitted tail is in doubt too, unless the seed ends in that very frame. | `TestAForcedRestartKeepsNoOtherSurvivorsFrameUnderAReusedMark`, `TestAForcedRestartLiftsNoDoubt` |
| A seed made from two disks took the first one's frame, though the second knew its own to be committed. | Such a frame is passed over. | `TestASeedTakesAFrameThatIsKnownToBeCommittedOverOneInDoubt` |
| The holder of a last copy said that it could not find it, so `give-up` would have discarded it. | A frame in doubt is no loss, and has a warning of its own. | `TestALastCopyThatIsInDoubtCannotBeGivenUp` |
| One peer with a hung disk, which stays in touch and never looks, kept a last copy in doubt for good. | After 20 rounds it counts as out of reach. Strict recovery still waits for every voter. | `TestAPeerWithAHungDiskKeepsNoLastCopyInDoubtForGood` |
| `inspect` showed a frame in doubt as committed. | It no longer does. | `TestInspectCallsNoFrameInDoubtCommitted` |

By reading, no running replica archives a segment with a gap, and a restore reads only the archive. No format changed. A peer that is too busy to look for 20 rounds is passed over like a hung one.

**Review.** A third independent review found four more. Ordinary reads, and so `verify`, check each batch and frame by the index's digest, and refuse a wrong one (`TestAReaderIsNeverGivenAFrameInDoubt`).

| how it showed | fix | test |
| --- | --- | --- |
| A seed from two disks took the committed frame, and then the reverted leader's next. The seed ended in that one's log, so its wrong frame was copied to the others. | A survivor's frames extend no log that ends in another frame than its own. | `TestASeedJoinsNoFramesOfTwoLogsUnderOneMark` |
| A seed from the reverted leader, whose log was the longest, was planted over a survivor that knew another frame to be committed. | `found` compares digests, and refuses. | `TestASeedIsNotPlantedOverAnotherFrameThatIsKnownToBeCommitted` |
| The scan that stands in for a lost index block read on into a gap, and would have made pointers to a frame in doubt. | It stops at a gap. | `TestARebuildOfTheIndexScansNoFrameInDoubt` |
| By reading: the 20 rounds were counted for a whole range, so after 20 frames a peer that was busy once was passed over. | They are counted from each peer's last search. | `TestAPeerThatIsBusyOnceIsAwaitedHoweverManyFramesWereInDoubt` |

**Review.** A fourth independent review found, by reading, no sound seed that `found` refuses: every release has put the same digest in the index, and frames of different terms are not compared.
It found two faults. Each test, in `replica/doubted_seed_test.go`, failed before its fix.

| how it showed | fix | test |
| --- | --- | --- |
| `force-restart` counted a wrong frame that its survivor held in doubt among those kept, and said nothing of it. | Such a frame is checked by the index's digest. A wrong one is `DAMAGE`. If the index block is not at hand, its entries are listed as `DOUBTED`. | `TestAForcedRestartTellsOfAFrameInDoubt` |
| A seed was planted over another committed frame, if damage had cut the survivor's log just after it. | `found` also goes by the manifest's commit position. | `TestASeedIsNotPlantedOverACommittedFrameThatLiesBeforeDamage` |

## What is left

- Without strict recovery, a wrong frame is believed if a majority has answered and no holder of the committed one is in reach. Those replicas have the same disks and messages
  as if it were the last copy, which promise 1 obliges them to serve. That is [L13](L13-unwitnessed-rollback.md) (`TestAFrameUnderAReusedMarkIsNotBelievedWithNoHolderInReach`).
  It can follow a forced restart too, if a reverted survivor is founded with `--trust-unchecked`. If the frame takes the place of an index block, the entries that the block covers cannot be read (stories 700063 and 810250).
- If two logs differ under one mark, and nobody knows either frame to be committed, there may be no leader until the operator chooses (`TestAppendsResumeBesideAFrameUnderAReusedMark`).
  That breaks promise 5. Before, either log could win, and an acknowledged frame could be lost.
  In `--mistakes` 504258, at `742bf90`, the reverted leader was caught and emptied, but the other four were split two and two. Leaders were elected, and none could commit. They raised the same alarm. `e42393b` fails that seed too.
- If such a pair are the last copies of a frame, neither is read until the operator empties the reverted replica (`TestAGapIsFilledThoughTwoFramesAreInDoubtThere`, which follows the runbook out).

## A forced restart archived frames in doubt

**How it showed.** By reading, and then in `TestAForcedRestartArchivesNoFrameInDoubt`. A forced restart from a reverted leader uploaded its wrong frames, counted the segment as archived, and reported nothing.

**Cause.** `putBack`, in `rescue/gaps.go`, filled a hole in the archive with any segment that was whole on the survivors. It did not check frames in doubt as `findGaps` does.

**Fix** (`segmentToArchive`). A frame with entries that is in doubt goes into the archive only if the index confirms it, or if the index cannot be read and the segment matches the hash that the log recorded.

**Cost.** A true segment that cannot be checked in either way is not put back. If the log records it as archived, the report lists it as `DAMAGE`, and otherwise lists its entries as `DOUBTED`.
Segments that the hole hides are `DAMAGE` too, unless they are so few that uploads in flight could have left them.

**Review.** An independent review found two faults. Each test failed before its fix.

| how it showed | fix | test |
| --- | --- | --- |
| It was enough that the log had a hash of the segment. So the wrong frames were uploaded, and the report called a segment mended that could not match that hash. | The hash is compared first. | `TestAForcedRestartMendsTheArchiveOnlyWithTheSegmentThatWasHashed` |
| A reverted leader that had met nobody has its frames in its uncommitted tail. Beneath a state from the archive they were uploaded, and beneath another survivor's checkpoint they were kept, without a word. | Such a tail is in doubt too (`isInDoubt`). | The same, and `TestAForcedRestartChecksATailThatLiesBeneathAnotherCheckpoint` |

## Frames without entries

**How it showed.** The index has no digest of a frame without entries, so one that was in doubt was archived unchecked if the segment's hash was not at hand
(`TestAForcedRestartArchivesNoFrameInDoubtThatHasNoEntries`). If the committed frames had no entries either, the report said nothing at all.

**Fix** (`segmentToArchive`). A segment goes up only if each frame in doubt is shown to be right: by the hash in the log, by the block list of an upload that was cut short, by the index,
or by another survivor that knows it to be committed. A hash in the log is now compared whether or not anything is in doubt. Otherwise the segment is withheld, which is `DAMAGE` if it costs entries, and
the operator can vouch for it with `--trust-unchecked`. Frames without entries are also listed as `DOUBTED`, and one that lies where the index has an entry is wrong.

**Tests.** That one, and `TestAForcedRestartArchivesUncheckedFramesOnlyOnTheOperatorsWord`. Both failed before.

**Cost.** An honest survivor can need that flag. The simulator's disasters do without it.

Two suspicions of the last review were tested.

| suspicion | finding | test |
| --- | --- | --- |
| The report is silent about segments behind a hole, if uploads in flight could have left them. | True. They are now listed as `UNUSED`. That is not `DAMAGE`, since any crash can leave them. | `TestSegmentsBehindAHoleAreReportedHoweverFew` |
| The new cluster drops a true segment that was withheld. | Not so. The survivor keeps it while it is in doubt, and then mends the archive with it. | `TestASegmentThatWasNotPutBackIsNotDropped` |

## A seed was planted over the other side of a fork

**How it showed.** `found` wrote one side's seed over a survivor of the other, without a word (`TestASeedIsNotPlantedOverAnOlderFrameOfAForkedLog`).

**Cause.** It compared only the frames that no index block covered yet, and none if the survivor's checkpoint was damaged. If the sides had different terms, it only asked whose was the higher.

**Fix** (`rescue/samelog.go`). A seed has the offset and CRC of every frame that is not archived. `found` reads all of a survivor's frames, damaged checkpoint or not, and compares each with those,
or with the archive's hash or object. Another frame that the survivor knows to be committed is refused, and so is a committed mark that the seed's log lacks. Another frame that is in doubt, or
one that cannot be compared, is refused without `--trust-unchecked`. `force-restart` compares its survivors in the same way, and their frames with the index, and refuses two sides.

**Tests.** That one, and these in `replica/forked_seed_test.go`, all of which failed before: `TestASeedIsComparedWithASurvivorWhoseCheckpointIsDamaged`, `TestASeedIsNotPlantedOverAForkOfAnEarlierTerm`,
`TestASurvivorIsComparedWithTheArchive`, `TestAGapIsNotFilledFromTheOtherSideOfAFork`, `TestASeedIsNotPlantedOverAnotherFrameInDoubtWithoutTheOperatorsWord` and `TestASeedIsNotMadeFromBothSidesOfAFork`.

**Cost.** Seed version 5, with eight bytes a frame, which is at most 0.2% of the log that is not archived. Version 4 is still read (`TestASeedOfVersion4IsStillPlanted`). `found` takes as long as reading the survivor's disk.
It needs the flag for a survivor under a seed of version 4, or while the archive is damaged or out of reach.

**Review.** An independent review followed the runbook with real processes, on directories and seeds that ae7ce19 wrote. The only honest survivor that was refused was the one with unarchived
frames under a seed of version 4. Seeds 1 to 40 have the same trace as at ae7ce19. It found [L28](../archive/L28-two-sides-joined.md).
