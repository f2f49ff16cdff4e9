# B10: the trimmed part of a batch is still sent

2027-01-09. **Open.** Found by reading the manual, which both promised that no trimmed entry is served and admitted this.

**How it showed.** Two entries were appended together, and the first was trimmed. A second later a raw Kafka fetch from offset 1 had its bytes. HTTP and `tideline read` gave only the second.

**Cause.** A batch is sent as it is stored, and clients drop what lies before their offset, as with Apache Kafka.

**No fix was built.** [An erasure cuts such a batch](t-clean-6-the-trimmed-half-of-a-batch.md). To do so at every trim would cost retention's readers a copy each second on the replica's thread, and [a cut batch can outgrow its message](cleaning-9-a-cut-batch-is-too-large.md).

**Test.** `TestAFetchHasNoBytesOfATrimmedEntry`, which is marked.
