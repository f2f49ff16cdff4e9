# W51: a kafkajs send lost its number while it backed off, and was saved again

2027-01-06

**How it showed.** An independent test of the clients shared each kafkajs 2.2.4 producer among two or eight sends, with the documented settings, and killed a replica nine times in 30 s.
Every such producer had 1 to 8 acknowledged records twice, in one partition. Those that sent one at a time had none.

**Cause.** Send A is saved under number n, and its answer is lost. kafkajs takes n back, and A backs off. B comes under n and is refused. That shows the door a client that reuses numbers ([W2](W2-forgotten-producers.md)),
so C is saved under n, in A's place. A's retry then has a later number, and is new to the log. The rule took A for given up, with no evidence.

**Fix.** The door asks the log to reuse a number only when the send that holds it is not expected back (`kafka/broker/reuse.go`). That is at once if this connection told that send of a failure, in another partition, that kafkajs does not retry.
Otherwise batches must have failed under the number for 2 s. Meanwhile other sends are refused, and A's retry is answered as a repeat, which ends the wait. The documented settings now also ask for one send at a time.

**Attempts that failed.** The number of a send that had succeeded was at first reused at once. Two producers with eight sends each still had five doubles apiece: later sends had overtaken A, and its retry came behind them.

Then the wait was 40 s, to outlast kafkajs's longest back-off by default, or 3 s after a success. Nothing was doubled. But a kill within the wait could leave the client two batches behind the log, and four of eight producers with eight sends never wrote again.

**Tests.** `TestASendThatAwaitsItsRetryKeepsItsNumber` and the three named `TestTheNumberOf...` use a real door and replica in virtual time. `TestClientKafkaJSDoublesNoRecordOfOverlappingSends` uses the real client, and one replica.
With five it failed once in 24 runs, as the first case below would, so that form is an expected failure. The finder's script was run for 35 s with more producers, three times with the fix and once without:

| | without | with |
|---|---|---|
| records doubled by each producer whose sends overlap | 3 to 9 | 0, in all 21 |
| two sends at a time: failed sends, and the longest pause | 3, 0.1 s | 40 to 91, 0.25 s |
| eight at a time: failed sends | 14 to 62, and once 1,131 | 974 to 4,342 |
| eight at a time: the longest pause | 0.2 s, and once in 6 9.7 s | 2.0 s, and once in 18 to the end |
| one at a time: doubled or failed | 0 | 0 |

An independent test of this fix ran it on an overloaded machine. Twelve producers with two sends each had no doubles, where they had 26. Twenty with eight had 20, where they had 102.
But those twenty failed 8,209 sends, where they had failed 276, and two had no success in the last 13 s, where none had stopped.
It also found that [no short connection outlived the wait](../writes/H62-a-wait-that-no-connection-outlived.md).

**Cost.** Those failures and pauses. A producer that sends one at a time fails for 2 s, where it failed one send, if it runs out of retries on a saved send or changes connections after a failed one.
A connection keeps about 3,000 more stream names at most. No format or protocol changes. The door decides, so a node of e42393b doubles as before until it is upgraded.

## What is left

kafkajs numbers a try when it begins, and counts back when any try fails. It holds a lock for each broker, not for each partition. So while another send is in flight to another node, A's retry can take n + 1 with no number reused.
That is byte for byte a new record with equal contents, which must be saved (`TestARetryThatAnOverlappingSendRenumberedIsNotSavedTwice`, `TestClientKafkaJSDoublesNoRecordOfSendsToTwoBrokers`).

## A retry after the wait, and a client that is further behind

2027-01-09. A retry that came after the wait was saved twice. And a client that had counted back past two saved batches was refused from then on, since only the latest number could be reused.

**Fix** (`state/producer_numbers.go`). Any number in the window can be reused, after the same wait, by a batch that has the contents of none that it displaces.
The leader keeps the displaced batches' digests, and answers "unknown" when one comes again under another number.

Keeping digests had been rejected, since each such failure makes kafkajs take back saved numbers in its send's other partitions, whose digests would be kept in turn. Two rules break that chain.
A digest fails one send and is then dropped. And none is kept for a send that the node has answered with a final failure (`RetryHints.MayDisplaceRetry`).

The digests are in the leader's memory. To keep them in the producer's row would take a new command, since an old append must replay to the same state. That was not built.

**Tests.** `TestALateRetryOfAnOverlappedSendIsNotSavedTwice` and `TestAKafkaJSProducerThatIsTwoBatchesBehindGoesOn` fail without the fix. `TestTheContentsOfASendThatFailedForGoodMayBeSentAgain` shows the second rule.
Seven real kafkajs producers wrote to one partition for 22 s through six kills, once without the fix and once with. Neither run lost or doubled a record or left a producer stuck, so the trial shows only that nothing got worse.
The four with eight sends at a time failed 3,490 sends without it and 2,729 with it.

**Cost.** A new batch with a displaced one's contents fails once. A flag in a message, and about 8,000 digests at the leader at most.

**Still open.** The retry is doubled if that "unknown" is lost too (`TestALateRetryIsNotSavedTwiceThoughItsRefusalIsLost`), or if the leader changes between the reuse and the retry.
A client that is over five batches behind is still refused (`TestAKafkaJSProducerThatIsSixBatchesBehindGoesOn`).

## An independent test of that fix

2027-01-09. Stock producers wrote to three replicas of fa1ce22c and of its parent. All but sarama did so for about 20 s, while the leader was killed twice and paused twice. Each was given records that were too large.

| | Before | After |
|---|---|---|
| kafkajs with eight sends at a time and different values: producers that doubled a record, of 26 | 13 | 9 |
| the same: producers that were stuck at the end | 1 | 0 |
| Java, librdkafka, and kafkajs with one send at a time: records lost, doubled or out of order | 0 | 0 |

sarama 1.62 and 1.43 failed as many sends before as after, in 19 patterns of values and times, and none was stuck. Those runs did not bring about W15's lasting failure, so they say nothing of it.
The replica's assertion now lets any batch of epoch 0 skip ahead. A planner that was made to allow any gap still failed the simulator's first seed.

**Found, and open.** With overlapping sends of repeated values, two sends were acknowledged at one offset: by 6 of 7 producers before the fix, and 5 of 7 after. None did so with one send at a time. It is a race: four more, run after the fix only and under less load, did not show it.
By reading, kafkajs counts back over an acknowledged batch when a send to another node fails, and gives that number to a new one. With equal records those are the bytes of a retry, since it dates each try anew.
To answer "unknown" would fail every true retry after a lost answer. `TestAnOverlappingSendOfEqualRecordsIsNotTakenForARetry` is expected to fail.

**A wrong lead.** A Java producer with a `batch.size` of 100 seemed stuck behind a record of 2 MiB, before and after. It split and resent that batch without end. Once the other records were too long to share its batch, only the large ones failed.
