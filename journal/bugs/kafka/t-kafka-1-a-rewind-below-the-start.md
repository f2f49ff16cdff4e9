# t-kafka-1: `group set --to` below the start made a consumer skip every record

2027-01-09. Fixed. Found by an independent test of the Kafka door.

**How it showed.** A stream was deleted at offset 10 and given five entries. `group set --to 0` succeeded, and a default confluent-kafka consumer then read none of the five.

**Cause.** The command checked the offset only against the end. One below the start is out of range, so the consumer goes by `auto.offset.reset`, whose default is the end.
That was always so after a trim or retention. After a deletion it is new, since [such a commit is now read back as it was sent](../removal/t-go-6-a-commit-below-a-deletion.md).

**Fix.** The command raises the offset to the partition's start, and prints the one that it committed. To refuse would break scripts that rewind with `--to 0`.

**Test.** A case in `test/changes_test.go`.

**Cost.** One more request. A Kafka client's own commit below the start is still saved as sent, as in Kafka.
