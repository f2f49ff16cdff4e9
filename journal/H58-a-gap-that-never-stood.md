# H58: aiokafka retried for ever after one failed send

2027-01-06. Fixed. `e42393b` has it.

**How it showed.** An independent tester of the clients found it with aiokafka 0.15.0, and no fault. One numbered send failed for good, to a deleted topic or with a record over 1 MiB. The next got its documented error.
The one after that got `NOT_ENOUGH_REPLICAS` 162 times in 16 s, and its call never returned. Nothing was lost.

**Cause.** The door let a gap stand only for the lowest batch that had skipped. This client gives that one up, and goes on with the next number.

**Fix** (`kafka/broker/gaps.go`). Once a gap has stood, it also stands for any later batch that comes twice with nothing between, as docs/kafka.md says.

**Test.** `TestAGapStandsForTheBatchAfterOneThatWasGivenUp` fails without the fix.

**Cost.** None.

**Not changed.** That producer's sends now fail instead of hanging, and it must be made anew, since it has skipped a number. A topic that is created again keeps its producers' numbers, which is what stops a late retry from being saved in it.
