# The guide's copy deleted most of a compressed topic (t-kafka-2, C12)

**Found** at 59dc9c7f by an independent test of the Kafka door. Of 20,000 zstd records, far inside `retention.bytes` in Kafka, Tideline lacked 16,080.

**Cause.** MirrorMaker expands records, and copied two settings that Kafka applies to compressed bytes. `retention.bytes` deleted the copy, and a `max.message.bytes` over 1 MiB was refused (C12).

**Fix.** docs/from-kafka.md now names the six settings that are copied. Compressing the copy was not chosen: its batches differ from the first producer's, so its size could still be over the limit.

Of the same kind: MirrorMaker's defaults leave out topics named `*.replica`, which the guide now copies.

**What failed.** Adding the two to the list of exclusions. Tideline refused every later change of settings, a longer retention too, for Kafka 4.4's `errors.deadletterqueue.group.enable`, and with that excluded, for `max.decompressed.message.bytes`.

**Test.** `TestEcosystemTheGuideKeepsCompressedTopicsAndBacklogs`.

**Cost.** A moved topic has no limit of size until its owner sets one. The other half of C12 stands: nothing checks that a Streams application's `state.dir` was emptied.
