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
ever. So a client that the door has seen reuse a number may do so (`TestAProducerThatReusesANumberIsNeitherDoubledNorStuck`).

With the idle time cut to 3 s, Java and librdkafka went on with no failure, kafkajs and kafka-python with one, and aiokafka with five.
No record was doubled, and each that was acknowledged was saved.

**Redated retries.** kafkajs dates each try anew, so its retry of a forgotten number 0 was taken for a first batch, and saved twice. The two are
the same bytes, so both now fail as unknown (`mayBeRedated`). That is only for number 0 of epoch 0, from a client that may redate, whose ID is no higher than
a forgotten one, and whose user has had something forgotten. kafkajs has one batch in doubt, so its next one is saved.
`TestARedatedRetryOfAForgottenFirstBatchIsNotSavedTwice` and `TestAnOldProducerStillOpensAPartition` show the two halves. It costs such a producer, once it is a day old,
at a new partition what it already paid at an idle one: one failed send for kafkajs, and five for aiokafka. So it does one that was given an old spare ID.

**What a6f969f had forgotten** left no times, so any retry passed for new. The date of the first append after the upgrade now bounds all
of that, for every user (`inheritedDoubts`, `TestARetryOfWhatTheOlderVersionForgotIsNotSavedTwice`). No format changes. An old producer's first batch
to a partition fails as unknown if it is dated before the upgrade.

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

**Still open.** Two cases were found by reading, and tests now show both. No fix has been tried for either.
- In a checkpoint that 373dcb2 wrote after an append the clock has its birth, so `inheritedDoubts` gives no bound, and a retry of what a6f969f forgot passes for new
  (`TestARetryOfWhatWasForgottenTwoVersionsAgoIsNotSavedTwice`, which sets those fields by hand).
- The door tells batches apart by their marks as well as their contents, so one batch under five epochs counts as five, and is saved at the sixth
  (`TestAForgottenProducersRetryIsNotSavedUnderAnyEpoch`).
