# late-5: a Kafka change is dated from its turn, not from its arrival

2027-01-09. Open. Found by an independent test of [the dating of calls](b-last-2-the-door-renewed-tickets-without-end.md), on real processes.

**How it shows.** A follower is cut off, and a raw socket sends it a CreateTopics and then a DeleteTopics of another topic. Both time out, and the connection stays open. That topic is deleted at the leader,
made again, and given ten entries. The follower comes back, and they are gone: 5 of 9 rounds. With the deletion alone on its connection, 0 of 3. No stock client was tried.

**Cause.** `tryWrite` in broker/tickets.go counts a call's age from when its turn came, [so that a client does not overtake itself](late-1-a-request-unread-at-a-paused-door.md).

**Proposed fix,** untried. Count from `arrivedAt`. Since [late-2](late-2-calls-that-began-together.md), a client would overtake itself only where a ticket's round trip takes over 150 ms.

**Test.** `TestAChangeThatWaitedItsTurnIsDatedFromItsArrival`, marked.
