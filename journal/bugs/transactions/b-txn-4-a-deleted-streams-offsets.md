# b-txn-4: a deleted stream left its offsets and staged records

An independent test of the fixes to topics' deletion found it. After `tideline delete` of a stream that implies a topic, an append began it again.
A transaction from before then committed its record into the successor, and a group still had its old offset, which lay below the start. DeleteTopics takes both.

**Cause.** Only `setTopic` calls `endTopic`. A stream's deletion is a `Trim`.

**Fix.** If the stream's name is a topic's, its `Trim` has a `Birth`, under the new tag 201, and both planning and applying it call `endTopic`. The stream's own row keeps the birth, which gives [the next topic its ID](../kafka/kinds-3-a-deleted-topics-id.md),
and the offset of the deletion. A topic's row for each deleted stream would have been simpler, but would stay in memory for good.

Shelved offsets cannot be dropped by that row, since it may be on disk when they are loaded. So OffsetFetch hides an offset that lies before the deletion. One exactly at it stays, and is where the successor starts.

Expiry is left as it is. It is retention: the topic goes on, as in Kafka, and to drop its offsets would have consumers that reset to the latest skip records.

**Cost.** About 11 bytes in such a row, under a flag that older rows never have. Deletions that are already logged replay as they did.

**Tests.** `TestADeletedStreamTakesItsOffsetsAndStagedRecords` and `TestAStreamThatIsDeletedAndBegunAgainHasAnotherTopicID`, which were marked, and `TestADeletedStreamsShelvedOffsetsDoNotFitItsSuccessor`.
The second caught the first try, in which the next append cleared the birth.
