# b-txn-4: a deleted stream leaves its offsets and staged records

**Open.** An independent test of the fixes to topics' deletion found it. After `tideline delete` of a stream that implies a topic, an append began it again.
A transaction from before then committed its record into the successor, and a group still had its old offset, which lay below the start. DeleteTopics takes both.

**Cause.** Only `setTopic` calls `endTopic`. A stream's deletion is a `Trim`.

**No fix has been tried.** It needs a new tag, since logged trims must replay as they did. Shelved offsets are known to be dead by a mark on the topic's row, and a row for each deleted stream would stay in memory for good.
So the mark belongs in the stream's own row, which changes a stored format. [The stream's Kafka ID](kinds-3-a-deleted-topics-id.md) also outlasts its deletion.

**Test.** `TestADeletedStreamTakesItsOffsetsAndStagedRecords`, marked.
