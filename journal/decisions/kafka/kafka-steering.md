# Steering Kafka's clients

2027-01-04

Any replica or relay now takes writes, and native clients choose one by their own latency. A Kafka client chooses nothing: it
produces to the broker that metadata names. It should be spread over the relays even from one bootstrap address, never be stuck
with a node that it cannot reach, leave a slow node, and stay put when the leader changes.

## Who is named

Only the first and the last of these were built. The others were rejected on paper.

| option | why not |
| --- | --- |
| The node that is asked names itself | It is always reachable, and all tests passed with it (commit "Test the Kafka door as it is on the new write path"). But one bootstrap address means one node. |
| A hash of topic and partition, as Kafka in effect has | Every node gives the same answer. But each of 2,000 producers of 500 topics connects to every relay, and one slow or unreachable node holds up every client. |
| A hash of the client's host and ID | Also stable. But every librdkafka is "rdkafka" and every franz-go "kgo", and behind a balancer they share a host. A client that cannot reach its node is told the same for ever, unless the nodes share evidence, as the old stand-in did. |
| **State on the connection alone** | Chosen. A connection in use is told to stay, a fresh one is referred to the next node in turn, and one that soon repeats its question is served where it asks. |

It works because Java and librdkafka prefer to ask a broker that they already use. From one bootstrap address, over four relays:
8 Java producers went 2, 2, 2, 2; 16 librdkafka 3, 4, 4, 5; and 12 kafkajs 2, 3, 3, 4.

The price is franz-go, which asks the brokers in rotation and so may move at each refresh. It is idempotent by default and drains
the old broker first, so a move costs it a dial. If it can reach no relay at all, it may also never ask twice on one connection
before it closes that as idle. We have not tested that, and call such relays misconfigured.

Turns step by the golden ratio. With round robin over an even number of relays, applications that each start a producer and then a
consumer would put every producer on the same half.

Metadata cannot tell a consumer from a producer. On separate machines, relays that took both were the bottleneck while followers
sent almost nothing. So a relay passes consumers on with `PreferredReadReplica`, weighing a follower as four relays.

## A change of leader

The batches in flight end as unknown. At first the client was told so. Default franz-go then refreshes its metadata, which moves it, and it
waits to do that until 5 s after its last refresh. The door now resubmits a batch that has a producer ID, and those behind it that were
refused as gaps. Once any try is in doubt, only a success or `REQUEST_TIMED_OUT` may be said.

## Leaving a slow node

A node knows what it adds to a write: the latency less `Result.LeaderTime`. It does not know what another would add, and to learn
that needs new messages between all nodes. A fixed threshold would move the clients of a distant site for ever. So each connection
is compared with its own best quarter second. A cluster that is slow everywhere then moves each client once, since the next
connection starts slow. The price is that a newcomer to a node that is already slow stays.

An election makes every node look slow. So the suspicion is confirmed by a linearizable catalog, which waits for the new leader, and
the news of that leader cancels it.

Two runs on one busy machine (load average 30 to 50), with four relays and the benchmark's Kafka client:

- Healthy, 30,000 appends/s from 500 producers, p99 61 ms from the noise: no eviction.
- 10,000 appends/s, and 100 ms of delay on one relay from second 3. The append p99 by second was 11, 42, 342, 463, 24 and 14 ms. So it
  takes about three seconds, where the target for native clients is one. Two slow periods, the catalog, the refusal and the
  metadata each cross the slow link in turn.

**A wrong guess.** The refusal first carried the new node as a leader hint (KIP-951), to save the metadata. The test never saw franz-go
move. It ignores a hint unless the epoch is higher, as its source says Java does, and worse, it then retries on the same broker
*without* refreshing. The epoch is the term, and cannot be raised for one client. So no hint is sent.

## What the door costs

Harrowgate at 30,000 appends/s with 500 producers and 620 consumers, on the same busy machine. The five replicas used 5.8 cores through the
Kafka door and 5.9 through the native one. Of the Kafka run's profile a quarter was in the door, and half of that in socket calls.
Allocation in the door was 4%, and decoding 2%. Nothing was plainly wasteful, so nothing was changed. The latencies of those runs
say nothing, since the machine's load differed between them.

One limit remains by design: a consumer of `_all` fetches over one connection, so it cannot be striped over several nodes.

## Nodes that are cut off

2027-01-08. With two replicas and all four relays cut off from the majority, but not from clients, a franz-go writer had paused for up to 5.8 s, against promise 5. The guess was that it produced to one relay after another.
A trace of its requests showed that this was the lesser cause.

| cause | in the trace | fix |
| --- | --- | --- |
| A node with no leader held each metadata request for 0.9 s, in case an election was under way. | Six in a row, each until the client's timeout of 0.5 s. That pause was 4.3 s. | A replica that is in touch with no majority refuses at once. So does a relay that has had no fit source for 0.9 s. |
| Sound replicas named the relays as leaders for 3.2 s after their last visit. | Two such referrals, of 0.6 s each, in a pause of 3.4 s. | A relay that has been silent for 1 s is not listed. |

Refusing whenever there is no leader would be simpler, but would use up clients' retries in every election.
In five such cuts of 7 s, on real processes, the five longest pauses fell from 4.3, 3.7, 3.4, 3.2 and 3.1 s to 2.5, 2.3, 2.3, 2.1 and 1.5. The two fixes were not timed apart.
