# W43: batches that could not be compared vouched for a retry

**How it showed.** An independent review of [H43](../recovery/H43-a-comparison-that-cannot-read.md) staged it with a real door and replica. It was never released.

**Cause.** Since H43 new batches fail while an old one cannot be read, and the batch after five failures was saved without a comparison. If those five had overtaken a retry, as sarama 1.43 lets them,
it was saved twice, even if it was a whole batch whose first copy could be read.

**Fix.** That batch [is compared too](W12-late-copy-of-a-renumbered-batch.md#the-limits-of-comparing), newest first. The five failures excuse only what cannot be read.

**Test.** `TestBatchesThatCouldNotBeComparedDoNotVouchForARetry` fails without the fix.

**What is left.** The retry is doubled if its own first copy cannot be read when it comes, or a later batch cannot. To refuse it is H43 again, since its bytes are those of a new batch. By reading, e42393b doubles a piece of a batch there too. That is listed under W12.

**Cost.** One more trip to the leader after five failures.
