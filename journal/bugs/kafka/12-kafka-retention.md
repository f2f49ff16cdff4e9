# Kafka topics claimed unlimited retention

Found at a6f969f, and fixed in 351f09f.

**How it showed.** Topics said `retention.ms=-1` while `delete_old` deleted a changelog, and a word count came out at half, in silence.

**Cause.** A topic's settings were a fixed table.

**Fix.** With `delete_old` they give the [true retention](../../../docs/kafka.md#what-is-supported), and a topic that asks for unlimited retention is
refused.

**Test.** `TestTopicsReportTheRetentionThatTheyGet`.

**Cost.** Programs that demand unlimited retention cannot create their topics there.

**Review.** The test passed. The word count was not run again. Other settings are still accepted and ignored, as the document says.
