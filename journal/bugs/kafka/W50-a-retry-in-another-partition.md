# W50: kafkajs sent a retry to another partition, where it was saved again

2027-01-06

**How it showed.** An independent test of the clients ran kafkajs 2.2.4 with the settings that kafka.md gave for at most once, on topics with four partitions, and killed a replica nine times in 25 s.
Each producer of records without keys had 4 to 6 saved twice, in neighbouring partitions, and 4 to 13 later sends failed with `INVALID_RECORD`. Those with keys had none. Our own trials use one partition.

**Cause.** kafkajs runs its partitioner inside its retry loop. The default one goes round the partitions if there is no key. So the retry has another partition, that partition's next number, and a new date.
A key is no cure: its hash is taken modulo the number of partitions, so a retry also moves if the topic has grown.

## What no server can tell

R is saved in partition 0, the node writes its answer, and the connection breaks. Then R comes on a new connection, for partition 1, under the next number there and with a later date.
In one run the client never read the answer, and this is its retry. In the other it did, and its application has sent an equal record. Every node receives the same bytes at the same times.
To save R is a double in the first run, and to call it a repeat is a loss in the second. A later send does show which it was, by reusing partition 0's number or not, but that comes only after the answer.

"Unknown" is true in both runs. It was not built. A retry can be regrouped into other batches, and the first copy can come second, from a node that was frozen. So every record would have to be compared with what its producer
has lately saved in all the topic's other partitions, which the log does not index. A producer that repeats values would fail for that, as in [W15](../../../README.md#known-issues).
And kafkajs takes back the numbers of all of a failed send's partitions, so each such failure leads to more.

## The settings

**Fix.** The documents and the example use [a partitioner](../../../test/kafka/clients/node/partitioner.js) that remembers its first choice for each message. If that partition is gone it fails the send, since kafkajs would leave the message out and report success.
The default partitioner stays a known issue. The server is unchanged.

**Tests.** A proxy breaks the connection in place of a produce's success, on a topic with 64 partitions. `TestClientRetriesStayInTheirPartitions` does that three times to each of Java, librdkafka, kafkajs, franz-go and sarama, with no keys.
Only kafkajs fails it with the old settings: the others choose a partition once. `TestClientKafkaJSKeepsAKeysPartitionWhileTheTopicGrows` and `TestClientKafkaJSFailsARetryWhosePartitionIsGone` cover the other two cases.
The two expected failures use the default partitioner. aiokafka and kafka-python, for which we give no settings, were not tried.

An independent test of this fix ran 5,117 records through nine kills. None was lost, doubled or failed.

**Cost.** An application must copy the partitioner, and make new message objects for each send.
