# t-go-1: a stream's deletion overtook no call about its topic

2027-01-09. Found by an independent test of the Go client and HTTP, on real processes.

**How it showed.** A DeleteTopics, or an HTTP change to `retention.bytes=0`, timed out at a paused node. `tideline delete` succeeded elsewhere, and ten appends were acknowledged.
The node woke, and all ten went: 3 of 3 rounds each way.

**Cause.** DeleteStream needs no [ticket](../../decisions/writes/tickets.md), and only a success under a ticket overtook anything.

**Fix.** A deletion that ends a topic counts as a call about it that began just then (`supersede`). Applying it also sets the date that a new leader goes by.
A ticket for DeleteStream would do too, but costs each deletion a round trip and a receipt.

**Test.** `TestAStreamsDeletionOvertakesCallsAboutItsTopic`, with and without an election. The first cases lose nothing now, in 3 rounds each way.

**Cost.** The leader remembers one more subject. A door's call that spans both such a deletion and an election is refused, whatever it is about. No format changed.

## Since 2027-01-10

The dating that this entry describes has gone. [Late calls are judged by order](../../decisions/writes/late-calls-are-judged-by-order.md), and that entry names the tests that replace these.
