# A deleted topic's Kafka ID deleted its successor

**Found by** an independent review of names that are used again, and shown with no fault.

**Cause.** The ID was a hash of the name. That was thought safe because offsets go on across a deletion, which covers readers and not DeleteTopics.

**Fix.** A topic has a `Birth`, which each creation and deletion derives from its [ticket](../../decisions/writes/tickets.md). A count of deletions would have come back after a restore. The ID is the old hash with the birth
mixed into its second half, so a topic of an earlier release, whose birth is 0, keeps its ID. A deletion by ID names the birth, and the leader checks it.

A KIP-848 group gives out partitions by ID, so its roster holds the births. When it asks whether a member has given up a partition it compares only the name's half, so one that is held under an old ID counts as held.

**Cost.** Up to ten bytes in a topic's row, its command and a roster's match.

A topic that was only implied by appends, and is removed by `DeleteStream`, has no row. [Its stream's row](../transactions/b-txn-4-a-deleted-streams-offsets.md) keeps the birth.

**Tests.** `TestADeletedTopicsIDDoesNotFitItsSuccessor`, `TestAnIDFitsOnlyItsOwnTopicOnAnyPage`, `TestARosterKeepsItsTopicsIDs`; test/releases compares the IDs across an upgrade.
