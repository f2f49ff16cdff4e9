# S4: a writer could pose as another stream, or stop stock consumers

2027-01-05

**How it showed.** A record's own `tideline-stream` header came before the true one in `_all`. A batch with a varint of six bytes
was saved, and every Java consumer of the partition then threw at each poll.

**Cause.** The label was only added. And the door took whatever its own parser and decompressors could read, which is more than
stock consumers can.

**Fix.** `_all` leaves out the writer's headers of that name. A new batch is refused if it has a varint of over five bytes (but
for the time), a header's name that is not UTF-8, more than one gzip member, lz4 other than one frame of independent blocks, or an
unknown version of snappy's framing. Only the varint was seen to stop a consumer. The rest are from what those clients' decoders
are known to take. Batches that a log already holds are read as before.

**Test.** `TestABuildersHeaderReplacesThoseOfItsName`, `TestABatchThatStockConsumersCannotReadIsRefused` and
`TestWhatStockProducersSendIsTaken` in internal/core/wire.

**Cost.** A Go client can no longer save a header whose name is not UTF-8. Each header's name is validated when a batch is
scanned.

**Review.** An independent review found three survivors, by crafting batches and by giving 13,000 mutated ones to the decoders of Java
and aiokafka. librdkafka ends a header's name at a NUL, so `tideline-stream\0` showed in Python as the first `tideline-stream`. An lz4
block that ends in a match was saved, and both decoders refuse it. And aiokafka reads only version 1 of snappy's framing. All three are
fixed, and are cases of the tests above. The cost is one pass over a new lz4 block's tokens. No stock producer was refused: Java, librdkafka,
aiokafka, sarama and franz-go with every codec, and kafkajs with gzip and snappy, for values from empty to 900 KB.
