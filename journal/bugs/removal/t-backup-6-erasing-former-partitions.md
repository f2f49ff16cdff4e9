# t-backup-6: `erase` missed the partitions that a topic no longer has

**Found by** an independent test of upgrades. A topic of several partitions had been deleted by a release before 0.1.0, which trimmed nothing. `erase --key` reported success, and the record was still served.

**Cause.** An erasure covered only the topic's present partitions, or with none, the stream of its name.

**Fix.** `End` gives the topic's row's starts, which outlast it. An erasure of a whole topic also covers each former partition, up to where that ended.
To take every stream named `NAME#N` would need no new field, but would destroy a stream that only looks like a partition.

**Test.** `TestAnErasureCoversThePartitionsThatItsTopicOnceHad`.

**Cost.** A field in `End`.
