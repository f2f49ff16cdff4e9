# L11: `found` on new or emptied machines overthrew the log

**How it showed.** Three new machines were founded with the members `[1, 2, 6, 7, 8]` while the five old ones were out of their reach.
They elected a leader with an empty log, and 1 and 2 exited. Three emptied replicas that were founded again did the same while the
other two were down. Acknowledged entries were then missing from linearizable reads.

**Cause.** A founded disk was Unproven, like one that has restarted. A majority of them could win an unconfirmed election, and
each could lend its vote to a log that was behind.

**Fix** (`raft/founding.go`). An empty log is elected only by all founders, none of them Lost, and all with
the same list of voters. So every true founder saves a term before any frame exists. A founded disk that has saved none, and hears
of a frame, becomes Lost.

**Tests.** `raft/testdata/founding_*.txt`.

**Cost.** A new cluster does not start until all its founders run. One that loses its disk before the first commit
must be founded again. `VoteRequest` has a new field.

The rules were first applied to `found --seed` too. That broke the forced restart, which is promised to resume once a majority is up, and
three tests of it failed. To a majority that is founded from the same seed a second time, while the rest are down, everything looks
as it did the first time. Only the anchor gives that mistake away (`TestADirectoryThatIsFoundedAgainFromASeedIsLost`). If the
anchors are gone too, it is a rollback of three whole machines, and falls under the exception.

## Two foundings are two logs

**How it showed.** Founders that listed no real member, or three machines that were seeded again, made a second log that nothing could tell from the
first. Both began in the same term, so their frames had the same marks. A replica of one was admitted by the other with its own entries in place.

**Fix.** A cluster's first election skips a random number of terms, below 2^30. The first committed term is the log's *founding*. It is in the history already, so no
stored format changes, and an older log has one too. Frames, marks, proofs and archived segments of two foundings no longer pass for each other, since all are
compared by term. Envelopes and pongs state the founding. A node ignores any other, and logs `recovery.founded-twice`. One with no log keeps to the first that it hears of.
A Go client keeps to the first that could serve it, and is turned away from another as from a wrong cluster.

**Tests.** `TestTwoFoundingsUnderOneIDNeverMix`, `TestTwoSeedingsNeverMix`, `TestAClientKeepsToTheLogThatItMetFirst` and `TestAClientIsToldTheFoundingBeforeAnyCommit`.

**Cost.** A field in `Envelope` and in `Pong`, in protocol 7. Terms are large from the start. Two foundings draw the same term once in 10^9.

**What cannot be prevented.** Take run A, in which machines 4, 5 and 6 are founded under an ID that nobody has used, and run B, in which a cluster with that ID is running
somewhere that they never call and that never calls them. Their configs, disks, clocks and messages are the same in both. A must elect a leader, so B does. The same goes for a seed:
in A three of five are founded from it for the first time, and must resume since a majority is up. In B they have served, lost their disks and anchors, and are founded from a copy of it
while the other two are down. `strict_recovery` gives up A, and so prevents B. A shared archive tells the runs apart, and is consulted.
Likewise a client that knows only an ID and addresses sees the same in both runs. So the second log can come to be, and what is fixed is that nothing which knows the first takes it for that.

**Review.** An independent review put what is left back among the known issues, with `TestFoundersThatListNoRealMemberStartNoSecondLog` and `TestACopyOfAUsedSeedStartsNoSecondLog`. It also made a seed good for one use:
`found` leaves a mark beside the file, and refuses that replica a second time (`TestASeedFoundsEachReplicaOnlyOnce`). That stops a script or a shell's history on a machine that kept its seed. It cannot stop a fresh copy, nor a seed
in a place that cannot be written. The cost is that a founder which loses its disk before the cluster has served needs its mark deleted. Large first terms cannot overflow Kafka's epoch, which saturates and never falls.

A later review found that `found` looked only in the cluster's own folder of the archive, which is empty until a segment is sealed. Founders with other node IDs read none of
the first cluster's anchors either. `found` now looks for those too, with one more listing (`TestACopyOfAnAnchorShowsThatAClusterIDIsInUse`). It also found that a rescue [mixed two foundings](../archive/L26-a-rescue-mixed-two-foundings.md).

**Since then.** [Drawn identities](../../decisions/recovery/drawn-identities.md) closed what this entry left open, and says which of its tests were replaced.
