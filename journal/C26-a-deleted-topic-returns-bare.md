# C26: a writer brings back a deleted topic without its settings

2027-01-09. **Open.** Found by reading the documents for advice that hides an unsafe default.

**How it showed.** The manual says to stop a topic's writers before deleting it. Otherwise it returns with one partition and no retention. The same advice covers reads of compacted records by a prefix, which is K23.

**Cause,** from reading. Any append to an unknown name makes its stream, and a deleted name is like an unknown one. Kafka does the same where it creates topics by itself.

**To try.** No fix has been built. Refuse appends to a deleted topic until it is created again.

**Test.** `TestAWriterDoesNotBringBackADeletedTopic`.
