# The Kafka listener's rules in full

docs/kafka.md had grown to 27 KB, half of it the exact rules by which the listener guesses what a client meant. A user cannot act on those, and
could not find the five faults of clients that they must act on. The manual now has those, and the rules are kept here as they stood.

An independent review ran L1, L58, W12, W50 and W51 against Apache Kafka 4.4, which shows them too, and in L1 and W51 loses acknowledged records that Tideline keeps.
So to copy Kafka's rules would be worse. To add guesses cannot finish the job, since the same bytes are a retry from one client and a new batch from another,
and each guess widens W15. To delete them would bring back doubles, such as sarama 1.43's. They stay as they are, with their tests, and no more are added.

They now live in package `core/kafka/quirks`, behind `quirks.Client`: seven fields of the broker's conversation became one. The broker keeps the two parts that
need the replica or the clock, reading batches back and waiting for a lull, and tests no library's name. The log hears only `wire.Persistence`.

The first check of that move, an equal trace hash over 100 `--kafka` seeds, proved nothing. CreateTopics had just begun to refuse a replication factor of 0, which the
simulated producers sent and retried for ever, so every seed passed with nothing produced. It showed only because the planted bug `gap-believed-at-once`, which 9 of 60 seeds
used to catch, survived 650. A refusal that no retry can cure now fails the run.

## Retries

A retry of one of a producer's last five batches is compared with the original. If it is the same, its success carries the
message "repeat". If not, it is refused with `INVALID_RECORD`. An older number cannot be compared, nor can one whose record has been
deleted, so it gets `UNKNOWN_SERVER_ERROR` and never `DUPLICATE_SEQUENCE_NUMBER`, which clients show as success. But a number 0 that is
not the epoch's first batch shows that the client has started again, as franz-go does after `PurgeTopicsFromClient`. It gets
`UNKNOWN_PRODUCER_ID`, and the client sends it again under a new epoch. If the first batch is still among the last five, the new one
fails instead: with `INVALID_RECORD` if its contents differ, and with `UNKNOWN_SERVER_ERROR` if only its times do. Up to version 7 of
Produce the times are not compared, except for librdkafka, since kafkajs dates each try anew. An exact copy of franz-go's first batch gets
`UNKNOWN_SERVER_ERROR` too, if a later batch is saved or the same connection was told of the first. Otherwise [nothing can tell it from a retry](../../bugs/kafka/L1-producer-starts-again.md).

A producer that the log has forgotten is judged by its records' times. A batch that is dated after all that has been forgotten is
new: Java, librdkafka and franz-go send it again under a new epoch, and go on. kafkajs fails a send or two and aiokafka five, and then
they go on too. A batch that is dated earlier may be a retry, so it gets `UNKNOWN_SERVER_ERROR`, until five different ones have on one connection,
with no timeout and no pause of five minutes among them. The same records with the same times count once, under any number or epoch, and go on failing.
The batch that failed gets its error again each time that it comes under the same number, whatever its date. kafkajs gives that number to its next send,
so to send the same records again there takes a new producer, and may double them.
kafkajs's dates prove nothing. So once any of a user's producers has been forgotten, the first batch to a partition from one as old
gets that error too, if it speaks Produce 7 or lower and is not librdkafka. The same goes for the batches that a client renumbers after that error, and for a renumbered first batch [whose late copy may have been saved](../../bugs/kafka/W12-late-copy-of-a-renumbered-batch.md).
State format 2 kept no times, so a producer whose saved batch is unanswered at that upgrade, or whose first act after it is to raise its epoch, has five fail in that partition.
From an hour after the upgrade, one that is dated so late is saved at once.
A producer that is no younger than one which was forgotten before an upgrade counts as having had batches forgotten that are dated up to it, whoever its user is.
If the log then held an entry with a later date, a producer from before the upgrade is in doubt up to that date too, but no further than the latest time in the partition.

A frozen node can hand on a request after any time. So if a producer may have been forgotten in a partition, it begins there anew only on a connection that is under five minutes old,
or after failures that show it to be alive. Otherwise the node hangs up, and the client connects and sends the batch again. That bounds a request's age for Java, librdkafka and franz-go, which wait for the answer to
`ApiVersions` or their login before they produce, since the node dates a connection before it gives that answer. Any other client's batch first gets `NOT_ENOUGH_REPLICAS`, once its connection has been silent for 250 ms, and is saved when it comes again.
Such a client needs a timeout longer than that and a round trip. If its connection is over five minutes old it needs three retries.
If a forgotten producer starts the same epoch again, a batch whose number and date [may be those of an old one](../../bugs/kafka/W30-a-late-copy-after-a-purge.md) fails as unknown, until five different ones have.
A leader that has restarted, or forgotten thousands of rows, no longer knows those numbers. It saves an old producer's batch that is dated no later than its user's forgotten ones only if [the connection has seen the producer's present row](../../bugs/kafka/W31-a-leader-without-the-tombstone.md):
it is younger than that row, or has had one of its last five batches saved. Otherwise the batch gets `NOT_ENOUGH_REPLICAS`, and is saved when it comes again on that connection. Java and sarama never start an epoch again, and are spared this.
The cases in which these rules still save a record twice, or fail a producer each time, are W12, W31, W2 and W15 in the [known issues](../../../README.md#known-issues).

kafkajs gives the number of a send that failed to the next one, even in the partitions where it was saved. Once it has done so on a
connection, a batch with other contents and a later date is saved under its producer's latest number, where it would be refused for ever. That holds only in epoch 0, which kafkajs never leaves.
But the send that has the number may only be backing off. So the node allows it at once only if it has told that send, on this connection, of a failure that is not retried. Otherwise it waits until batches have failed
under that number for 2 s. The node [carries that wait from one connection to the next](../../bugs/writes/H62-a-wait-that-no-connection-outlived.md), and counts at most 1 s for each break. Once it is over, a batch dated
later than the last that failed is saved on any connection. Sends that overlap [can fail meanwhile, and are not safe from doubles](../../bugs/kafka/W51-a-number-reused-before-its-retry.md#what-is-left).
Sends that span many partitions, each on a new connection, [can go on failing](../../bugs/writes/H62-a-wait-that-no-connection-outlived.md#sends-that-span-many-partitions).

A batch that skips a sequence number is first refused with `NOT_ENOUGH_REPLICAS`, which clients retry, since the missing one
has usually just been overtaken. It gets `OUT_OF_ORDER_SEQUENCE_NUMBER` if the same connection sends it again with nothing
between, or if it came straight after a saved batch.

Most clients raise their epoch after a send has failed for good, or once the log has forgotten them. kafkajs and aiokafka never do.
Under a new epoch a retry has a new number, so the node goes by dates and contents, and answers `UNKNOWN_SERVER_ERROR` to what may be one.
Unless the client is Java, librdkafka or franz-go, that includes a batch with the key, value and headers of a recent record, and any batch while the last ones cannot be read, as from an archive that is down.
So that the producer can go on, the node [stops doubting](../../bugs/kafka/W12-late-copy-of-a-renumbered-batch.md#the-rules-in-full) after some failures on one connection, usually five in each partition.

## Which node a client uses

- **A new client is referred to the next node in turn.** Those are the relays once there are as many as followers, and
  otherwise all nodes. So give a relay a `kafka` address only if clients can reach it.
- **A client that asks its own broker is told to stay,** whichever replica leads. Java and librdkafka prefer to ask there. franz-go
  asks any broker, so it may move at each refresh, which is every five minutes unless it gets an error.
- **sarama is served where it asks,** after its first referral. It asks a broker at random, so it spreads itself.
- **A change of leader is hidden from an idempotent producer.** Its node sends the batches that were in flight again, for up to 1.5 s.
  Other producers get `REQUEST_TIMED_OUT` for those.
- **A client that cannot reach its node is served where it asks.** The sign is that it repeats its request on one connection,
  between 0.5 s and 2 minutes after the referral. That connection is then never referred or evicted again.
- **A node that becomes slow evicts its producers,** with `NOT_LEADER_OR_FOLLOWER` for 0.5 s, and refers them to another. Slow means
  that for half a second it has added over twice what it used to for that connection, plus 20 ms, and more than the leader takes;
  or that all its writes end as unknown. A node that was already slow when a producer came keeps it, and `acks=0` is never refused.
  A node that falls behind the log evicts its consumers.
- **Consumers may be sent on.** The leader does that to all of them. Relays that take all the writes pass most on to the
  followers, until there are four relays for each of those. That happens after a second, or at once if the node is crowded, and a client that ignores it is served all the same.
- Without idempotence, records that are in flight when a producer moves can be reordered, as at any change of leader in Kafka. So can those that are in flight when a full disk, or a user's share of one, gets room again.
- Groups still need the leader.

Timeouts alone were not enough for franz-go. It may ask a silent leader who leads, and that question waits behind up to
five produce requests, each of which takes two timeouts to fail: an [audit](../../reviews/second-audit.md#findings) saw it wait out a silence of 6 s.
The other clients have been tried only one at a time, with one silent replica, and paused for up to 4.1 s.

Default franz-go refreshes its metadata at most every 5 s, and keeps to its broker's address until then. That is why connections
are forwarded. If the watchdog ends with its replica, as under systemd, in a container or at a clean stop, and there is no balancer, nothing is left to do that: the client then pauses until 5 s and a few
milliseconds after its last refresh. So it does after any `NOT_LEADER_OR_FOLLOWER`, which it gets if an election lasts over 3 s or a
slow node evicts it. A lower `MetadataMinAge` cures that.

A node that cannot answer, as when there is no majority, resets the connection. It does not close it in order, since franz-go
would take that for a wrong configuration and fail the records that it has buffered. A proxy can turn a reset into such a close. So a node
with `bind` and without security answers a connection's first metadata request with `LEADER_NOT_AVAILABLE` instead.

## Groups and changes of leader

The leader logs how long a member has been silent, once that is half its session, or 4 s if it has not spoken since the election.
The next leader counts on from there. So a dead member is dropped however many elections follow, as long as terms last more than
4 s. The first election can give it up to half a session more, and each later one up to a sixteenth.

Some clients, such as kafkajs, join again by themselves when the coordinator moves, and resume from their committed offsets. They get the generation and
the partitions that they had, unless the member that assigns then proposes others. If that member is static and restarts, the group rebalances only for
partitions that nobody holds, such as those that were added while it was down. A static member that restarts halfway through a cooperative
rebalance, having given up partitions that nobody holds yet, sets off the second half.

## Other projects' tests

`make test` runs franz-go's. These were run by hand against `tideline dev`, with `topic_partitions = 4` for the first and last.

| suite | passed | failed | what the failures need |
| --- | --- | --- | --- |
| librdkafka 2.0.2, quick mode | 78 | 10 | transactions, changing or checking settings, Kafka's own scripts. One ran out of the 45 s allowed |
| kafka-go 0.4.51 | 127 | 27 | ACLs, quotas, settings, SASL, compaction, a lone broker named `localhost`, offsets that restart with their topic. One panics in its own helper. Two lost their leader in the same second on an overloaded machine, and passed alone |
| sarama 1.62, without its transactions | 32 | 21 | proxies that add delay or faults, Docker, Kafka 0.8 to 0.10, requests that are left out, no creation on first use. One ran out of the 25 s allowed, and passed alone |
| kafka-python 3.0 | 40 | 14 | transactions, requests that are left out, settings, being taken for Kafka 4.0 where it infers 3.8 |

The rest skipped themselves. The published packages of kafkajs, aiokafka and confluent-kafka have no tests in them.
