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

**Cost.** A new command in the log (48), a new request, a list in state format 3 and a field in `Status`. A segment that was
archived whole and then lost a part cannot be mended from the replicas, only from a backup.

**Review.** This fix reworded a hole in the index as "entries are lost". An archive that lies for a while leaves the same hole, so a reader was told
of a loss that had not happened, and `TestBadArchiveCostsOnlyTime/lying` failed whenever a rebuild ended within its 2 s. The message names the archive again
(`TestAHoleNamesTheArchiveAndClaimsNoLoss`).

An independent review also traced a holder that is slow or down. One that answers keeps its range off the list, and one that does not is named.

**Still open.** If the object of a segment is lost and a part of the segment is given up, the replica that has the rest never drops it, nor any later one
(`TestASegmentThatWasArchivedAndThenPartlyGivenUpIsDropped`, expected to fail). The log's hash is of the whole segment, and a block of that hash can span the hole. The cure
is a command that replaces a recorded hash, and the pages above it. It was not built. Keeping the segment loses nothing.
