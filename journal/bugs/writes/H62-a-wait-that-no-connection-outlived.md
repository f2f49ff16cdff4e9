# H62: a kafkajs producer with short connections failed for ever after one partly saved send

2027-01-06

**How it showed.** An independent test of [W51](../kafka/W51-a-number-reused-before-its-retry.md)'s fix used the documented settings, one send at a time, with no fault. One send was saved in one partition, and was too large for another.
The producer went on in bursts of five, with 1.5 s of rest, and all 70 later sends failed. Before W51's fix one did. A producer that sent singly at that pace failed for ever in e42393b too.

**Cause.** The documented `socketFactory` closes a connection that is idle for 1 s. The 2 s wait for a number belonged to one connection, so each burst began it anew.
So did the evidence that a client reuses numbers, which takes two batches.

**Fix.** A node keeps each user's waits for all its connections (`kafka/contests.go`), and `kafka/broker/reuse.go` decides by them.

- A break between connections counts for 1 s at most. So one outage cannot use up the time that a retry has to come.
- Once the wait is over, a batch dated later than the last that failed may reuse the number, even as the first on its connection.
- If a batch that reused a number is told of a failure in another partition, the number stays free. Without that, two partitions took turns to fail every send.

To compare the batch's date with the saved one's would need no memory. But any outage of 2 s would then bring W51's double back.

**Tests.** In virtual time: `TestTheWaitForANumberGoesOnAcrossConnections`, `TestAKafkaJSProducerThatConnectsForEachSendGoesOn` and `TestTwoPartitionsDoNotTakeTurnsToFailAKafkaJSProducer`.
`TestBrokenConnectionsDoNotUseUpTheWaitForANumber` and `TestASendThatMayNotHaveHeardOfItsFailureKeepsItsNumber` guard W51's fix.
With the real client: `TestClientKafkaJSGoesOnAfterAFailedSendThoughItsConnectionsAreShort`.

W51's script was run five times with this fix and without, side by side, on an overloaded machine. Producers with one or two sends at a time had no doubles. Those with eight had 6 with it and 5 without.
Of those ten, two stopped or failed to finish with it, and four without.

**Cost.** The finder's producer fails 11 sends, where e42393b failed one. The one that sends singly fails three. A node that restarts, or that the client moves to, waits afresh.
A node keeps at most 8,192 waits for each user, and takes that user's lock twice for each idempotent batch that may be from kafkajs. No format or protocol changes.

Sends that overlap are doubled in a few more cases than with the wait on one connection, all of which take a second fault: two breaks of 1 s before the retry gets through, a lost answer to a send that had itself reused the number,
or a return to a node at which the wait had ended, when another has reused the number since.
They are part of W51 in the known issues.

## Sends that span many partitions

An independent test of this fix sent every 1.5 s with the example's settings, so each send had a new connection. One send had a record that was too large.
With 5 records over 24 partitions, 101 of 120 sends failed, and with 3 over 8 about 80. Both were still failing after 180 s. It was as bad before this fix. With 300 ms between sends, all recovered within 3.3 s.

Each failed send is saved in its other partitions, whose numbers kafkajs takes back too. The next connection must wait for each of those, which fails more sends, and those spoil more partitions.
`TestAKafkaJSProducerThatSpreadsItsSendsOverShortConnectionsGoesOn` shows it in virtual time. On one connection the same sends recovered.

To free those numbers for every connection at once would double a record whose failure was never heard (`TestASendThatMayNotHaveHeardOfItsFailureKeepsItsNumber`).

**Fixed on 2027-01-08** (`quirks/reuse.go`). The wait began only when another batch failed under the number, so every spoiled partition cost at least two more sends. But what it measures is how long the retry has had to come.

So it now also runs from the failed send's answer, while the producer is in touch in any partition. A break still counts for 1 s at most, and the wait is still 2 s.

With a new connection for each send, the sends that fail after the bad one are now 0 for 5 of 24 partitions, 1 for 3 of 8 or all 24, 5 for 12 of 36, and 8 for 30 of 200.

**A wrong guess.** I expected wide sends never to recover by that alone. So the first version also freed at once all the numbers that a failed send had saved, if it had itself reused one.
That cut the 5 and the 8 to 2. But it shortened a wait that protects against W51, and was removed.

## A producer that could not start

The same test saw `TestClientKafkaJSKeepsAKeysPartitionWhileTheTopicGrows` fail once in 12 under load, during an election, apparently in `connect()`. kafkajs gives up there if a connection breaks, as it does when a node dies or has no leader.
The example and the tests now [try again](../../../test/kafka/clients/node/connect.js). `TestClientKafkaJSExampleStartsThoughAConnectionBreaks` breaks one at each of the two requests. The finder's own failure was not reproduced.
