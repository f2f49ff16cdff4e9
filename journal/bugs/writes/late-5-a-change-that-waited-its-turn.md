# late-5: a Kafka change is dated from its turn, not from its arrival

2027-01-09. Fixed. Found by an independent test of [the dating of calls](b-last-2-the-door-renewed-tickets-without-end.md), on real processes.

**How it shows.** A follower is cut off, and a raw socket sends it a CreateTopics and then a DeleteTopics of another topic. Both time out, and the connection stays open. That topic is deleted at the leader,
made again, and given ten entries. The follower comes back, and they are gone: 5 of 9 rounds. With the deletion alone on its connection, 0 of 3. An independent test of the Go client and HTTP (t-go-5) did it with three calls of librdkafka's in flight, in 3 of 12 runs.

**Cause.** `tryWrite` in broker/tickets.go counted a call's age from when its turn came, [so that a client does not overtake itself](late-1-a-request-unread-at-a-paused-door.md).

**Fix.** It counts from `arrivedAt`. Since [late-2](late-2-calls-that-began-together.md), a client would overtake itself only where a ticket's round trip takes over 150 ms.

**Test.** `TestAChangeThatWaitedItsTurnIsDatedFromItsArrival`. The raw socket's case holds on real processes, in 3 of 3 rounds.

**Cost.** Such a client gets a timeout, and must send the change again. To hang up after any change that ends as unknown was not built: it misses a first request that succeeds slowly.

**A wrong guess.** That seemed enough after 4 runs of the librdkafka case, which then failed in 2 of 4 more. Time unread behind other requests did not count. Now all of `Unread` does, and the case held in 10 of 10 runs.
The test is `TestAChangeThatLayUnreadBehindAnotherIsDatedFromItsArrival`. What [late-1](late-1-a-request-unread-at-a-paused-door.md) leaves is left here too.

## Since 2027-01-10

The dating that this entry describes has gone. [Late calls are judged by order](../../decisions/writes/late-calls-are-judged-by-order.md), and that entry names the tests that replace these.
