# L51: a disk that was rolled back by itself forgot a vote

2027-01-05

**How it showed.** By reading, in an independent review, and then on simulated disks, without strict recovery. Replicas 2 and 3 resumed unconfirmed, and the winner's first frame
stayed on its own disk. The voter's data disk was then rolled back to before the vote. Its anchor was intact, and agreed with the old disk, since nothing had been acknowledged.
The voter resumed with 1, in a term that happened to be lower. That committed an entry which only 1 had, and a reader saw it. Before the voter heard of the commit, 1 stopped and the first winner came back.
Its log had the later term, so it won, and another entry took that index.

**Cause.** The anchor covered acknowledgements, and no votes. An unconfirmed election draws its term at random, so one that follows a forgotten one is the lower of the two half of the time.

**Fix** (`store/anchor.go`, `store/flush.go`). A flush that saves a vote also syncs its term to the anchor, before the vote is sent. A disk that starts in an earlier term says that it was rolled back, and enters that
term with its vote spent. It is not Lost, since it lacks nothing that it acknowledged.

**Tests.** `TestADiskThatIsRolledBackOverAVoteHelpsNoEarlierTerm` saw two entries at one index in 4 of its 8 runs without the fix. In every simulated run the synced anchor must now cover each vote that may count,
and no rollback of a disk alone excuses a loss. `TestAVoteIsInTheAnchorBeforeItsFlushEnds` and `TestAnAnchorPassesBetweenReleasesWithAndWithoutAVote` are for the file.

**Cost.** One sync of the anchor for each vote, beside that of the directory. A replica whose anchor's device is hung no longer votes, as it already acknowledged nothing.
The term is written behind the anchor's record, where earlier releases do not look, so no version changes. A vote that an earlier release cast is not covered.

A machine that is rolled back whole forgets its vote with its anchor. That is part of [the exception](L13-unwitnessed-rollback.md).

**Review.** An independent review reached the fork again, through a rollback that is also damaged: see [L53](L53-a-damaged-rollback-lowers-the-anchors-vote.md). It found no way to make a sound disk Lost.

- The anchor is written after the manifest, so a crash between them leaves it behind. Only a rebuilt disk can be behind a vote that it never cast, if it crashes there just as it is admitted. It then warns
  and enters that term, which costs one election.
- A disk that goes back to the vote's own term, from before the vote, is not noticed, and can vote there again. That vote is Unproven. It counts only in an election by all, which hears the first candidate
  or its other voters, or in one that has drawn a new term.
- A restore or a forced restart gives a new cluster ID, for which the old anchor counts as missing. The archive's copy has no vote, and its signature is as before.
- Three real replicas went from e42393b to this code, back and forth again, each time after a handover and `kill -9`. They kept every entry, and none doubted its disk.
- The anchor syncs beside the directory, as for any frame, and [the budget of promise 5](../../../docs/leadership.md#the-longest-pause) already allows a whole flush for each vote. That is by reading: the simulator gives the anchor's sync no time.
