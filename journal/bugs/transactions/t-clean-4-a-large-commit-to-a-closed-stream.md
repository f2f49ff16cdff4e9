# t-clean-4: a large commit to a closed stream was retried without end

**Found by** an independent test of cleaning and erasure, with librdkafka.

**How it showed.** A transaction had 10 MB for a stream, which was then closed. Its commit timed out, its abort was refused, and an erasure waited for it.

**Cause.** A small transaction commits by an append, and a large one by a request. Each path had its own list of final refusals, and the second lacked `StreamEnded`.

**Fix.** Both use one list, `forbidsCommit`, which came in bd612f95 for another bug of large transactions. The transaction fails at once, and its producer is fenced.

**Test.** `TestACommitThatCanNeverBePublishedFailsItsTransaction`. It costs nothing.
