# W2 and H12: IDs and producers that were forgotten

**How it showed.** A flood of IDs made busy ones expire, and a Kafka record was then saved twice. The HTTP retry of a saved append was
called refused. A forgotten kafkajs or aiokafka producer could never write to that partition again.

**Cause.** A full table expired the oldest of each 64 neighbours, however young. A forgotten producer's number 0 was taken for new, and
any other number was refused in a way that makes some clients renumber and others fail for ever.

**Fix.**
- Nothing expires until it has been idle for over five minutes. If all is in use, the quotas refuse the newcomer.
- A number that may have been saved under an ID that has ended is unknown, and not refused. A named ID keeps its last number for that.
- Each user's account keeps the latest time in any forgotten batch (`state/doubts.go`). A batch that is dated later is new, and is
  saved as number 0, or under any number once its client has shown that it does not renumber. One that is not may be a retry, and fails as
  unknown until five have, which is all that can have been in doubt.

The count was first kept by the leader. The simulator then saved a batch twice, when late requests from dead connections made up the
five. So the door counts, on one connection (`kafka/broker/streaks.go`).

When one partition of a send fails, kafkajs takes back the numbers of all. Its next batches then conflict with saved ones, and did so for
ever. So a client that the door has seen reuse a number may do so (`TestAProducerThatReusesANumberIsNeitherDoubledNorStuck`), within the limits of [W51](W51-a-number-reused-before-its-retry.md).

With the idle time cut to 3 s, Java and librdkafka went on with no failure, kafkajs and kafka-python with one, and aiokafka with five.
No record was doubled, and each that was acknowledged was saved.

**Redated retries.** kafkajs dates each try anew, so its retry of a forgotten number 0 was taken for a first batch, and saved twice. The two are
the same bytes, so both now fail as unknown (`mayBeRedated`). That is only for number 0 of epoch 0, from a client that may redate, whose ID is no higher than
a forgotten one, and whose user has had something forgotten. kafkajs has one batch in doubt, so its next one is saved.
`TestARedatedRetryOfAForgottenFirstBatchIsNotSavedTwice` and `TestAnOldProducerStillOpensAPartition` show the two halves. It costs such a producer, once it is a day old,
at a new partition what it already paid at an idle one: one failed send for kafkajs, and five for aiokafka. So it does one that was given an old spare ID.

**What a6f969f had forgotten** left no times, so any retry passed for new. The date of the upgrade now bounds all of that, for every user (`state/inherited.go`,
`TestARetryOfWhatTheOlderVersionForgotIsNotSavedTwice`). A first fix took the date from the first append after the upgrade, and so missed a state that 373dcb2 had written since
(`TestARetryOfWhatWasForgottenTwoVersionsAgoIsNotSavedTwice`). Such a state does not show which version forgot, so now any older state that has forgotten something gets the bound as it is read.
Replicas read theirs at different frames, and the archive needs equal states. So the first leader writes one new command, `BoundForgotten`, which moves the bound to its own date everywhere
(`TestReplicasThatWereUpgradedAtDifferentFramesComeToAgree`). Both tests failed before, on states that the two releases wrote.

An old producer's first batch to a partition fails as unknown if it is dated before the upgrade.
The bounds still differ if that leader's clock is behind the date of an old checkpoint. Each is safe.

**A third review** found that the bound reached too far, and too short. It applied to producers that were made after the upgrade, once any user's younger one was forgotten. So a new kafkajs producer of a user
who had had nothing forgotten was refused at each new partition, for as long as it was given the same records. Now the bound has the highest ID that it concerns (`TestAnUpgradePutsNoLaterProducerInDoubt`).
A checkpoint in the new format lost the need for the command (`TestTheBoundIsStillWrittenAfterACheckpointInTheNewFormat`). And a row from a6f969f doubted every batch of a new epoch, whatever its date,
so a producer that wrote less than once in five minutes was stuck until the row expired. That now ends an hour after the upgrade (`TestARowWithoutTimesDoubtsNoNewBatchForLong`).
All three tests failed before. A state that was upgraded is a few bytes longer.

**A fourth review** closed two doubles that these bounds had left, both of a batch that a6f969f saved with a date after the upgrade. Its retry passed for new if its producer was forgotten, and so did
its renumbered copy over an hour later. But the index has always kept the latest time in the log and in each stream. So a batch of a producer from before the upgrade is also in doubt if it is dated no later than
both the log's latest time at the upgrade and its stream's now (`mayBePostdated`). `TestWhatTheOlderVersionSavedWithALaterDateIsNotSavedTwice` failed before in both cases. It edits those two times in states that a6f969f wrote.
This costs nothing unless the log held an entry from the future. If it did, then until that date such a producer can fail five batches when it begins anew in a partition that has later entries than its own.

**Tests.** `TestWhatIsInUseIsNeverForgottenToMakeRoom`, `TestAForgottenProducerIsNeitherDoubledNorStuck`,
`TestAnEndedIDSaysWhichNumbersMayBeSaved`, `TestAProducerThatIsTurnedAwayComesToBeBelieved`. The simulator no longer excuses a duplicate
after an expiry, nor the expiry of a row that is in use.

**Cost.** After an idle day kafkajs fails a send or two to each partition, and aiokafka five. A producer that is over a day old and dates its
records in the past can fail five when it first writes to a partition. Under a flood new producers are refused for up to six minutes.
Every append under an issued ID that has ended is unknown, if its user chose the number.

**Review.** An independent review found two ways to be stuck. Only frames age the log, so a user at its quota of IDs was refused for ever
if nobody else wrote. After such a refusal an idle leader now writes an empty frame every two heartbeats, until the rows in the way may expire
(`TestDeadIDsMakeWayInALogThatNobodyElseWritesTo`). That is about 17 MB of log. And 1,024 streams that had failed once and were never tried
again kept all others on the connection from being counted. The newest run now makes way (`TestStreamsThatAreNeverTriedAgainHoldUpNoOther`),
so a stream gets through once it has failed five times with no other newcomer between.

**A second review** confirmed what the round `producers` had found: a retry was still saved twice if the client repeated it after the error. The door counted answers, so the sixth try
of one batch passed for new. And it told batches apart by a checksum that includes their dates, so a redated one passed for kafkajs's next. Now a refusal carries the digest of the contents,
the door counts different batches only, and the leader never saves the contents that were first turned away under a number (`Persistence.Doubted`).
`TestAForgottenProducersRetryIsNotSavedHoweverOftenItComes` saw all three cases before. It adds two fields to version 7 of the messages.

That has a price. A forgotten kafkajs producer whose application sends the *same records* again after the error gets the error each time, until it sends others or makes a new producer. No server can
spare it that and be safe: those requests are the very ones of a producer whose batch was saved before it was forgotten. One that sends other records in between, or whose client gives them
a new number, is sending a new batch, which may be a double of its own making.

**One batch under five epochs** counted as five, and was saved at the sixth. An application does that if it gives franz-go a failed record again, since the record keeps its timestamp.
While the log answers that it has no row for the producer (`Result.NoRow`), the door now counts the same records with the same times once, and never vouches for them
(`TestAForgottenProducersRetryIsNotSavedUnderAnyEpoch`, which failed at the sixth try). The flag shares a byte with another in version 7 of the messages.
A producer that is remembered is counted as before, so that one which sends equal batches goes on (`TestExactCopiesOfSeveralBatchesAreNotTakenForRetries`).
What its application sends again after an error is a new batch. The [review of W12](W12-late-copy-of-a-renumbered-batch.md#the-second-review) put three more limits on the count.

## A leader that had no checkpoint

The bounds began when an older state was read. A replica that had no checkpoint at the upgrade reads none, and so wrote no `BoundForgotten` when it led. The old frames that it replays give its rows no times.
So a batch that a6f969f saved with a later date passed for new there, if its producer was forgotten before that date and then retried it.

Now a leader also writes the bound if the log's first term is below 65,536 (`History.MayBeUpgraded`), as all of a6f969f's are. Until the command is applied, it goes by the same bound as of its election.
No old frame is applied in another way, so replicas do not come to differ. And it mends a cluster that ae7ce19 has already run without a bound.
`TestALaterDatedBatchIsNotSavedTwiceByALeaderThatHadNoCheckpoint` and `TestALaterDatedBatchThatWasForgottenWithNoBoundIsNotSavedTwice` fail without the fix. They replay a6f969f's frames, and one more that they make in their format.

It costs such a log what the bound costs any upgraded one. One new log in 16,384 draws so low a term, and gets a bound at its start, which doubts nobody. No format changes.

**Review.** An independent review found no fault, by reading. ae7ce19 knows `BoundForgotten` and applies it in the same way, and only the leader's planner uses the bound of its election.
So replicas of the two releases agree in a rolling upgrade, and no format number is owed. The double remains for as long as a replica of ae7ce19 that had no checkpoint leads.
`TestALaterDatedBatchIsNotSavedTwiceUnderALeaderOfTheLastRelease` applies the frames that such a leader sealed, and is expected to fail.

### Why that cannot be closed

That test asks for what no release may do. The leader has decided, committed and acknowledged the second copy, and replicas of ae7ce19 have given it an index. A replica that applied the frame in any other way would break
promises 1 and 2. Nor can a later release keep such a leader from deciding: it may have led since before the first replica was upgraded, and with a majority of its own release it needs no other. To make the protocols differ would
only turn the rolling upgrade into a stop, and the double could still come before it. So the test stays only to show the fault of that program.

What a later release can do, it does: its first leader writes the bound. That protects leaders of ae7ce19 too. Run on ae7ce19's own code, the retry was saved with no bound in the log, and answered as unknown with one.

## Who can still be stuck

Each of these is told "unknown" every time, and goes on as a new producer. A test shows each.

- kafkajs that is given the same records again (`TestAForgottenKafkaJSProducerCanSendTheSameRecordsAgain`), and any client that sends only one batch over and over, with
  timestamps from before it was forgotten (`TestAForgottenProducerCanGoOnSendingEqualBatches`). Take two runs. In one the forgotten batch was this very batch, and its answer was lost. In the other it was
  another with the same date, or an equal one that was acknowledged. The state is the same in both, and so are all later requests. To save one of them doubles a batch in the first run, and to save none
  stops the producer in the second. To search the log would tell a different batch from this one, if retention has kept it, and that is not built. Nothing tells an equal one.
- One whose records are dated no later than what was forgotten, and that reconnects or pauses for five minutes before five batches have failed
  (`TestAForgottenProducerThatBackdatesCanGoOnThoughItSeldomWrites`). A count across connections was the first design, and it doubled a batch, as told above.
