# W19: a retry was saved again behind newer records (narrowed)

**How it showed.** In [a trial of W12](W12-late-copy-of-a-renumbered-batch.md#records-that-are-dated-anew-in-other-batches) a real sarama 1.43 had a record saved, then a newer one under a later epoch, and then the first again with a new date.

**Cause.** Every rule took a client to send records again in their order. So once a new epoch had begun with a new record, the log dropped the window of the old one. This client lets newer records overtake a retry.

**Fix.** For a client that may redate, the door asks to read back before each of the first five batches of a later epoch (`wire.MayReorder`). Beyond the window it goes through ten more batches of the partition, and fails the new one as unknown
if an earlier epoch has any of its records. It stops at a batch of that producer which is a minute older, so one that seldom writes may repeat its values. Out there a batch with the same producer ID may be another user's,
so the step needs the right to read. In the trial the first copy was never more than three batches back.

**Test.** `TestARetryThatNewerRecordsHaveOvertakenIsNotSavedTwice` fails without the fix. The trial no longer doubles a record.

**What is left.** A retry that is further behind, or whose user may only append, is still doubled. It is [the very bytes of a value that is sent again](W12-late-copy-of-a-renumbered-batch.md#what-is-left), and is listed under W12.

**Cost.** Those five batches go to the leader twice, and up to 15 are read for each. A client that pipelines has those behind them refused once, and retries. A value that is repeated so soon can fail as unknown, in five runs at most for each partition
of a connection. `MayReorder` is a new bit in an old field. To a leader of e42393b it voids the receipt, so there a first batch that is dated no later than a saved one fails as unknown.
