# Refusals stalled a Go client's other streams

**Current.** The leader tells an append behind a gap of any lasting refusal that it would get anyway, so one round trip settles all of a pipeline's refusals.

2027-01-10. Found by an independent stress test.

**How it showed.** A client sent 3,000 appends a second, a third of them to a topic that was then deleted. Of 40,000 to a sound stream, 13,000 to 23,000 failed, and others took up to 30 s.

**Cause.** A refused append frees its number, so the leader answered all those behind it with a gap. The client renumbered them and sent them again, and the next bad one did the same. That is one refusal for each round trip, with up to 1,024 appends resent each time.

| option | why not |
| --- | --- |
| The client refuses its queued appends to the same topic together | It is right only for those submitted before the refused try was sent, since the topic may have been made again. And it does nothing for many different streams, such as closed shipments. |
| Send few after a refusal | It wastes less, but still settles one in each round trip. |
| A refusal uses up its number | Each would have to be logged, and remembered for retries. |
| **The leader judges the append behind the gap** | Chosen. It covers any number of streams, and the client is unchanged. |

Only the last was built. Such a refusal does not depend on the missing appends: none of them could create a partition, reopen a stream or change a policy.

**Test.** `TestOneRoundTripSettlesAllTheRefusalsInAPipeline`. **Cost.** An append that is accepted passes two more comparisons, and only on the planner's general path.

**Left.** A failed condition may depend on the appends ahead of it, and so may a quota. Each of those still costs its pipeline a round trip.
