# H58: aiokafka retried for ever after one failed send

2027-01-06. Fixed. `e42393b` has it.

**How it showed.** An independent test of the clients found it with aiokafka 0.15.0, and no fault. One numbered send failed for good, to a deleted topic or with a record over 1 MiB. The next got its documented error.
The one after that got `NOT_ENOUGH_REPLICAS` 162 times in 16 s, and its call never returned. Nothing was lost.

**Cause.** The door let a gap stand only for the lowest batch that had skipped. This client gives that one up, and goes on with the next number.

**Fix** (`kafka/broker/gaps.go`). Once a gap has stood, it also stands for any later batch that comes twice with nothing between, as docs/kafka.md says.

**Test.** `TestAGapStandsForTheBatchAfterOneThatWasGivenUp` fails without the fix.

**Cost.** None.

A topic that is created again keeps its producers' numbers, which is what stops a late retry from being saved in it.

## Skipping refused numbers

2027-01-09. After that fix the producer's sends failed instead of hanging, since it had skipped a number.

**Fix.** The door remembers the numbers that its connection has refused for good: too large, invalid, against a policy or denied. The batch just behind them is put off once, in case it was sent ahead of the refusal.
When it comes again the door says how many it skips (`RetryHints.Skipped`), and the log saves it if those are exactly the ones missing. The row's window then begins anew, since its numbers are known by counting back.
Only epoch 0 of a client that does not name itself is treated so.

**Tests.** `TestAProducerThatSkipsAFailedBatchsNumberGoesOn` fails without the fix, and `TestOnlyRefusedNumbersAreSkipped` shows its bound.
A real aiokafka sent three replicas five small records among four of 2 MiB, one of those first and two in a row. Without the fix none was saved, and with it all five were, in order.

**Cost.** One retry, and a field in a message. A late copy of a batch from before the skip is answered as unknown. A replica's assertion on a producer's order now lets epoch 0 skip ahead.

**Still open.** The producer is stuck if it changes connections between the two sends (`TestAProducerSkipsAFailedBatchsNumberOnAnotherConnection`), if it gave the batch up for a missing topic, or if the batch was too long for the door to read.
To allow any gap would cure those, but would let a batch overtake one that is to be retried.
