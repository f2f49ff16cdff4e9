# B10: the trimmed part of a batch is still sent

2027-01-09. Fixed on 2027-01-10. Found by reading the manual, which both promised that no trimmed entry is served and admitted this.

**How it showed.** Two entries were appended together, and the first was trimmed. A second later a raw Kafka fetch from offset 1 had its bytes. HTTP and `tideline read` gave only the second.

**Cause.** A batch is sent as it is stored, and clients drop what lies before their offset, as with Apache Kafka.

**No fix was built.** [An erasure cuts such a batch](t-clean-6-the-trimmed-half-of-a-batch.md). To do so at every trim would cost retention's readers a copy each second on the replica's thread, and [a cut batch can outgrow its message](cleaning-9-a-cut-batch-is-too-large.md).

**Test.** `TestAFetchHasNoBytesOfATrimmedEntry`.

## 2027-01-10: fixed

The objection above was a wrong guess. Retention trims whole batches, so only a trim that a user asks for ends within one, and only a read that starts there meets it.

| option | verdict |
| --- | --- |
| Cut it as it is sent, as an erasure does | Any user who may trim could then spend the replica's thread on expanding and compressing, once for each read. Not built. |
| Cut it in the read's own job | That job does not know the starts of a prefix's streams, and a read from memory has no job. Not built. |
| **Hold the message while a job divides the batch** | Chosen. A message could already be held for its streams' rows, at the same three places. |

The job makes two batches (`feed/halves.go`). The first has only empty records, and the code that drops and reports trimmed batches takes it, so the reports did not change.
The second is compressed again, by zstd if gzip would more than double it. Otherwise a trim could bring about [cleaning-9](cleaning-9-a-cut-batch-is-too-large.md), and for good.
Kafka's door also drops a batch that it has read ahead and that a trim has since cut. That has no test. An erasure's own cut at its stream's start is gone.

**Cost.** In a log that has had a removal, each delivery of several entries takes one more look at its stream's start. The live fan-out is not touched.

**Tests.** The one above is no longer marked. `TestNoReadIsSentTheTrimmedPartOfABatch` reads from memory, the disk and the archive, and the simulator's readers refuse any batch with a trimmed part.
