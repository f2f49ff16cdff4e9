# One Kafka produce could expand to 320 GB

2027-01-05

**How it showed.** `make cost` did not finish at the Kafka door (`-door kafka -seed 1799144845 -mutations 100`). It had reached a produce with 2,048
compressed batches. One such request of 380 KB used 165% of its budget.

**Cause.** The limit on expansion is for one append, and each batch of a produce is an append of its own. So a request could have 32,768 batches of 10 MiB
decompressed and scanned. That kept one of its user's few workers for minutes, even after the client had gone. Without security everyone shares those workers.

**Fix.** A session stops expanding what was submitted at once when it has reached 128 MiB, counting 32 bytes more for each record, and 10 MiB for a
batch that it refused. The remaining compressed appends are refused as busy, unread. The first batches always pass, so a client that retries gets through.

**Test.** `TestOneProduceIsExpandedOnlySoFar`. That case now uses 1% of its budget, which is unchanged.

**Cost.** A produce that is larger than that before compression needs a retry for the rest. As with any refusal, that can reorder the batches of a producer
that pipelines without idempotence.
