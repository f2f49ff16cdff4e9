# L12: entries were lost while their holder was connected, or a relay served them

**How it showed.** At `a6f969f`, after an unnoticed rollback of one disk, three replicas resumed without thousands of entries while the intact
holder was connected at 20 Mbit/s. In another staging they listed a relay that was serving the entry, and resumed without it.

**Cause.** The wait for a better log was bounded even when that log was known to be committed, and a relay's word did not count at all.

**Fix.** [Evidence of a commit](../../decisions/recovery/evidence-of-a-commit.md) and [witnesses](../../decisions/recovery/witnesses.md) had cured both before this note, which records
the check. With the whole machine rolled back, anchor and generation file included, the relay's staging held 3 times of 3 on real processes.
The rounds `holder` and `lone-holder` lost nothing in two runs each, at 0.3 of their load.

**Tests.** `evidence-from-a-relay` fails in 10 of 10 seeds if a relay's proof is ignored. `holder-behind-a-slow-link` and `known-committed`
were found to pass 10 of 10 with evidence switched off. In the first, the holder's small snapshot gets through, and a replica at a snapshot does not stand. So
`holder-too-slow-for-a-snapshot` is new. It fails in 10 of 10 seeds without evidence, and passes 50 of 50 with it.

**Cost.** Appends wait for as long as the holder takes to deliver what is known to be committed.

**Review.** An independent review switched evidence off. `evidence-outlives-a-restart` and `evidence-outlives-its-bearer` passed too, since a snapshot also holds the
others back. `known-committed-by-word-alone` and `evidence-alone-outlives-a-restart` let none through: each fails without evidence, and passes 40 seeds with it. So do five of Raft's scripts fail.

## A holder that missed the commit

**How it showed.** A holder that has crashed may not know that its very last frames were committed. It got a bounded turn in which to win an election.
One that was too slow for that lost its turn, although it was connected, and acknowledged entries were set aside.

**Cause.** The only way for frames to move was from a leader. That takes three round trips and a synced term on the holder's own disk.

**Fix** (`raft/borrow.go`). From 0.6 s into a stall that the Proven cannot end, each voter fetches the rest of any log that is better than its own, in place of a stale tail if it has one. That takes one round
trip and no write by the holder, which may even be Lost. A frame that reaches one voter of a quorum is kept. Fetching ends just before the wait for a better log does.

**Tests.** `TestAHolderThatMissedTheCommitIsWaitedFor` failed before. It now also has a holder with a hung disk, a full disk and late answers. `TestAHoldersLogIsFetchedOverAStaleTail` has the conflict.

**Cost.** Two new messages, in protocol 7. After a power cut an uncommitted tail may cross the network to each voter sooner than it would have.

## What no voter can tell

1 leads, and 4 and 5 are cut off. An image of 3 is taken. 1 sends x to 2 and 3.

- **Run A.** 2 and 3 save x, and 1 tells the client. All three lose power before 1's next message. 3 restarts from the image.
- **Run B.** 3 loses power at the moment of the image. 2 saves x, and 1 and 2 lose power as in A. 3 restarts with its true disk.

In both, 1 stays down, and 2 restarts behind a link that carries its pulses but does not carry x within 5 s. 2 has heard the same messages in both runs, so
its sightings, terms and commit position are the same, and so is all that it can say. 3, 4 and 5 are the same too. In B they are three intact, connected
replicas, and promise 5 makes them save some y. So they do in A. For this reason the waits cannot be made longer than promise 5 spares, at any distance.

Only a change to what precedes the client's answer could separate the runs: a second synced round, in which a majority records the commit. That would double every append's
wait, and still not close the case. Let 1 to 4 hold x, let 1, 3 and 4 do that round, and roll back 3 and 4: 2 is as ignorant as before. The same goes for any number of rounds. It was not built.

`TestAHolderThatCannotDeliverInTimeLosesNothing` is run A, and is expected to fail.

A voter borrows nothing while its disk holds back a ballot, which would otherwise leave for a log that is worse than its own by then (seed 1566, `TestAVoterBorrowsNothingWhileItsBallotWaits`).

**Review.** An independent review checked loans against log matching, the election restriction and the commit rule, and found no fault. A voter drops a tail only for the log of a later
leader, and enters a term at least as late first, so the usual induction holds. The proof above holds for a holder whose frames do not arrive.
