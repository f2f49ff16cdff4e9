# H3: one bad bit stopped every rebuild, replacement and upload

**How it showed.** After a rescue one frame was whole nowhere. Every replica listed it as missing for ever. An emptied replica
never counted again, `member replace` never ended, and no later segment was archived.

**Cause.** All three rightly wait for a whole copy, and nothing could say that none will come.

**Fix.** A replica whose sources have all failed five times finds the next whole frame on its disk or in the archive, and reports
the range between. An archive that does not answer, or is not the cluster's, yields no report. `tideline give-up` takes what all the
answering members report, and with `--lose-acknowledged-appends` has the log record it. The leader refuses a range that it has not
itself sought in vain. Replicas then stop listing the range as missing, and fill in what follows it. The segment is archived with
zeros there, and with a state, since no replay can pass the hole. A read of the range fails and says why. It is not `Gone`, on which a
Kafka consumer would jump.

Nothing is given up by itself, nor by `--despite-damage`: a copy that is out of reach looks just like one that is lost.

**Tests.** `TestAFrameThatIsGivenUpCostsOnlyItself`, `TestRotInTheArchiveCanBeGivenUpButAnOutageCannot`, and on real processes
`TestALostFrameCanBeGivenUp`. The simulator's drawn plans never destroy every copy, so they do not reach this.

**Cost.** A new command in the log (48), a new request, a list in state format 3 and a field in `Status`.

**Review.** This fix reworded a hole in the index as "entries are lost". An archive that lies for a while leaves the same hole, so a reader was told
of a loss that had not happened, and `TestBadArchiveCostsOnlyTime/lying` failed whenever a rebuild ended within its 2 s. The message names the archive again
(`TestAHoleNamesTheArchiveAndClaimsNoLoss`).

An independent review also traced a holder that is slow or down. One that answers keeps its range off the list, and one that does not is named.

The leader's refusal, the forgetting of the gap, the state that goes with the segment and the reader's error were each undone alone, and a test failed each time. An archive's outage is
noticed twice, by the read and by the search that follows it, so no test fails without the first alone.

## A segment that was archived, and then partly given up

**How it showed.** The object of a segment was lost, and a part of the segment was given up. The replica that had the rest never dropped it, nor any later one.

**Cause.** The log's hash is of the whole segment, and a block of that hash can span the hole. So the rest was never uploaded.

**Fix.** The rest is uploaded, unless the object that is there gives all of it. A `Rehash` then records its hash as an exception, beside the old one, which the page above
it still needs. The state accepts that only for a segment with a part that was given up, and only if no more has been given up since the hash was computed.
A forced restart takes no exception on the archive's word alone.

**Tests.** `TestASegmentThatWasArchivedAndThenPartlyGivenUpIsDropped`, `TestAPageIsRebuiltBesideASegmentThatWasPartlyGivenUp` (which fails without the `Rehash`),
and `TestAForcedRestartTakesNoNewHashOnTheArchivesWord`.

**Cost.** The formats that [W11](W11-what-only-the-archive-knows.md) changes.

## When its hashes are lost too

If the segment's list and page are lost too, nothing gives its old hash, so the page cannot be computed again. None of its 64 segments can then be checked in the archive, and a replica
drops no copy that it cannot check there. `TestAPartlyGivenUpSegmentWhoseHashesAreLostIsDropped` is expected to fail. It also shows the way out: a forced restart starts the hashes afresh.

A fix would record new hashes for the whole page, and for any segment that no replica has, it would take the archive's word. An editor could bring that about by deleting three objects, so it
needs the operator's consent, which `force-restart --despite-damage` asks for and `give-up` does not. It is not built.

Two narrower fixes were considered. To drop a segment once its object equals the replica's own copy would lose it, since no reader accepts an object whose hash cannot be found.
To record an exception for each segment that a replica still has would take nobody's word, but the state accepts none for a segment that is whole, nor any without the old hash. Replicas of two releases would then
apply one `Rehash` differently, so it needs a new format, and a way to tell when every replica has it.
