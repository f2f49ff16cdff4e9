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

**Not covered.** If every member in a list is founded afresh, and none of the real cluster is in that list, they are a new cluster.
Only a shared archive tells them that their ID is taken.

The rules were first applied to `found --seed` too. That broke the forced restart, which is promised to resume once a majority is up, and
three tests of it failed. To a majority that is founded from the same seed a second time, while the rest are down, everything looks
as it did the first time. Only the anchor gives that mistake away (`TestADirectoryThatIsFoundedAgainFromASeedIsLost`). If the
anchors are gone too, it is a rollback of three whole machines, and falls under the exception.

**Review.** An independent review found no way to a first term for a disk that is founded too late. Founders that list no real member exchange no message with the
real cluster, so no rule of the protocol can stop them. `TestFoundersThatListNoRealMemberStartNoSecondLog` shows it, and is expected to fail.
