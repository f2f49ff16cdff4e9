# Every field of every Kafka request

## The problem

An independent review ran the same scripts against Tideline and Apache Kafka 4.4, and found successes that meant something else.
The rule since then is that what a request says is honoured or refused. Nobody had gone through the fields, so this does, from the
structs of franz-go's kmsg for each version in `protocol.served`. What is said of Kafka here is from knowledge of its source, and was not run,
but for the review's four cases. Requests that create, change, delete or describe topics and their settings are in [topics.md](../../../docs/topics.md).

## The review's cases

**A commit of -2 was a removal.** kafkajs commits that for "earliest", read back -1, and resolved it to the end: 0 records of 10 were consumed.
- Resolving -2 in the coordinator needs no format, but reads back what was not written, and the start may move meanwhile.
- A flag for removal in each bookmark would change the state's format.
- Chosen: only offset -1 with no note removes, since it reads back as no bookmark does. Logs already hold commits of -2 that removed,
  and a replay must give the same state, so the command has tag 112, and tags 10 and 22 keep their meaning.

**A pattern took in `_all`.** The guess that the internal flag keeps a topic out of patterns is wrong for librdkafka and kafkajs.
Renaming it `__all` would break its users and still match `.*`. It is now left out of listings, and served by name. The cost: a tool that
finds topics only in the full list does not offer it.

**kafkajs stalled for 287 s when the follower that it was sent to restarted.** It keeps a preferred replica until its metadata is five minutes old.
- Sending nobody on without a rack is Kafka's rule, but puts every default consumer that lands on the leader back on it.
- Recognising kafkajs is not possible: it gives no software name, and it would be one more guess.
- Chosen: Fetch 11, its newest, is sent on only with a rack. Older librdkafka and sarama, which also stop at 11, lose that too. They are still spread by metadata.

The consumers of the simulator, the load generator and four steering tests spoke version 11 with no rack, and expected to be sent on.
The requirement changed, so they now name a rack or speak version 12, with the same assertions. Two tests expected `_all` in a listing, and now expect its absence.

**A commit's metadata was bounded in bytes.** Kafka counts UTF-16 units, so 3,000 of "é" were refused only here. It now counts the same.

## Verdicts

"Fixed" was dropped before. "Holds" needs no code, since what it asks for is always so.

| request | field | verdict |
| --- | --- | --- |
| all | correlation ID, client ID | honoured; the second shows in DescribeGroups |
| all | unknown tagged fields | passed over, as the protocol requires |
| Produce | transactional ID; versions 0 to 2; batch attributes other than the codec | refused |
| | acks | -1 and 1 wait for a majority, 0 gets no answer, and any other is refused |
| | topic, partition, records | honoured |
| | timeout | **not applied**: see below |
| Fetch | topic, partition, offset, the three byte limits | honoured. A partition that is named twice is served once |
| | max wait | honoured as the upper bound that it is; an empty answer comes after 20 s at most |
| | isolation level | 0 and 1 hold, with no transactions. **Fixed:** any other is `INVALID_REQUEST` |
| | session ID and epoch, forgotten topics | a new session is declined with ID 0. **Fixed:** an incremental fetch was served as a full one, which starves the partitions that it omits. It is `FETCH_SESSION_ID_NOT_FOUND` |
| | cluster ID | **fixed:** another cluster's is `INCONSISTENT_CLUSTER_ID` |
| | rack | lets the consumer be sent on. Nodes have no racks, so any is as near |
| | last fetched epoch | holds: what was served never diverges |
| | current leader epoch | **not compared**: see below |
| | replica ID, log start offset | a follower's. It is served as a consumer, which sees all that a follower would |
| ListOffsets | time | -1, -2 and dates are honoured, and other negative ones refused |
| | isolation level, replica ID, current leader epoch | as for Fetch; the first is **fixed** |
| OffsetForLeaderEpoch | leader epoch | honoured; the rest as for Fetch |
| Metadata | names, allow creation | honoured |
| | topic ID | refused. **Fixed:** several got one answer, without its ID. Beside a name, the name is answered |
| | include authorized operations (two) | **fixed:** from the user's rights |
| DescribeCluster | endpoint type | controllers are refused |
| | include authorized operations, include fenced brokers | **fixed** |
| FindCoordinator | keys, type | groups are honoured, and other types refused |
| InitProducerId | transactional ID, and its timeout | refused |
| | producer ID and epoch | gets a new ID, as in Kafka without a transaction |
| OffsetCommit | group, generation, member, leader epoch | honoured. A group's name of over 300 bytes or with a control character is refused, which is now documented |
| | offset, metadata | **fixed**, above |
| | retention time (2 to 4), timestamp (1) | **met only as a least time**: see below |
| OffsetFetch | groups, topics | **fixed:** of a group that was named twice, the second list was dropped |
| | require stable | holds |
| | member ID and epoch | mean nothing for a classic group, as in Kafka |
| JoinGroup | group, timeouts, member, protocol type, subscriptions | honoured, or refused beyond the limits |
| | order of assignors | **fixed:** only the first member's counted. They now vote |
| JoinGroup, LeaveGroup | reason | a remark for the broker's log, with no effect in Kafka either |
| SyncGroup | generation, member, assignments | honoured |
| | protocol type and name | **fixed:** others are `INCONSISTENT_GROUP_PROTOCOL` |
| those three, Heartbeat, OffsetCommit | instance ID | **fixed:** an unknown one beside a known member ID passed. It is `UNKNOWN_MEMBER_ID` |
| DescribeGroups | include authorized operations | **fixed** |
| ListGroups, DeleteGroups, OffsetDelete | all | honoured |
| ApiVersions | software name and version | describe the client, and ask nothing |
| SaslHandshake, SaslAuthenticate | mechanism, token | honoured, or refused |

## Three that stay, and are documented

These were reasoned about, and no alternative was built.

- **Produce's timeout.** In Kafka it bounds the wait for followers after the leader's own write, which it never cuts short. Here the commit is the write.
  Applying it could only turn successes into unknowns, which a producer without idempotence saves twice. franz-go's advised settings send 100 ms,
  as the way to shorten its read deadline, and would then hear of every election that is now hidden from it. Every client sends the field, so it cannot be refused.
- **The current leader epoch.** It keeps a client from reading a stale leader's divergent log. Any node here serves only committed entries, and says "out of range" only
  once a majority confirms it. Fencing would cost each consumer a refresh of metadata at every election, up to 5 s in default franz-go, and protect nothing.
- **A commit's retention time.** Offsets never expire, so they last as long as was asked, and longer. Kafka removed the field in version 5.
  A refusal would stop the consumers that set it, who do so to keep their offsets.
