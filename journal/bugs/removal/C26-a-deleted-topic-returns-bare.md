# C26: a writer brings back a deleted topic without its settings

2027-01-09. Found by reading the documents for advice that hides an unsafe default.

**How it showed.** The manual says to stop a topic's writers before deleting it. Otherwise it returns with one partition and no retention. The same advice covers reads of compacted records by a prefix, which is K23.

**Cause,** from reading. Any append to an unknown name makes its stream, and a deleted name is like an unknown one. Kafka does the same where it creates topics by itself.

**Fix.** The deletion of a topic that had settings or several partitions marks its row, and appends get `NoTopic` until it is created again. A topic with neither comes back just as it was, so to refuse its appends would break programs for no gain.
Topics that an earlier release deleted have no mark. Kafka's clients still create topics by Metadata where that is allowed, as they do in Kafka.

**Cost.** A byte in the row and its command. While a marked row exists, an append to a stream that is not busy looks up its topic, as it does once any topic is compacted.

**Test.** `TestAWriterDoesNotBringBackADeletedTopic`.
