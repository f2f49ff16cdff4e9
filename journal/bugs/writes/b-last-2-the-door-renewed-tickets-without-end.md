# b-last-2 and b-last-1: rivals voided a call's tickets without end

2027-01-09. Found by an independent test of [tickets](../../decisions/writes/tickets.md), which caused both.

**How it showed.** Replicas were 40 ms apart, and a program at the leader repeated a refused CreateTopics 60 times a second. librdkafka asked a follower for `retention.bytes=0`, and timed out after 1 s.
Then -1 was set, and ten appends were acknowledged. When the program stopped, the first call took effect and all ten were deleted: 4 of 4.

**Cause.** Even a refusal voids the earlier tickets of its subject. The door took new ones for up to 30 s, since it cannot see that a client has stopped waiting.

Beside such a program, a distant `configure` or `topic grow` never got through: 6 of 6 ended as unknown (b-last-1).

**Fix (b-last-1).** Only a success voids other tickets. Any other answer spends just the ticket that it was for. That includes `NeedsTicket`, so a call's earlier tickets stay void with no ID for the call.

**Fix (b-last-2).** A door dates its call on the leader's clock: a ticket's time, less the call's age when that ticket came. That errs early, whatever was held up on the way. The leader refuses the call as `Overtaken` if a ticket
for its subject that was issued over 150 ms after that date has succeeded (`state/overtaking.go`). This holds for the Kafka and HTTP doors, and for every write with a ticket but erasures, which commute.

| option | why not |
| --- | --- |
| At most three tickets, which was the first fix | A timeout shorter than four trips still met the fault, and users had no bound. |
| No ticket after some time | It must be shorter than any client's timeout, and then a slow cluster can do nothing. |
| Fail a call whose ticket was voided | It misses a delay before the first ticket, and fails calls that are plainly concurrent. |

Only the first was built. Three things keep the rule from refusing too much:

- A ticket that comes slowly makes a call seem older than the one before it. So an overtaken call begins once more, and keeps the later date.
- Tools change many users at once. Those calls overtake each other only by account and aspect: two grants never do.
- The loser of a race to create or delete a topic is told that it exists, or does not.

**Tests.** `TestARefusalVoidsOnlyItsOwnTicket`, `TestNoNewTicketCarriesADoorsCallPastALaterSuccess`, `TestTheDoorDatesEachTicketFromItsRequestsArrival`, `TestChangesOfUsersOvertakeOnlyThoseThatTheyUndo`.

**Cost.** Fields in messages 9, and a date in state 6. The largest CreateTopics and DeleteTopics went just over their budgets in test/cost, and are at 98% with fewer hashes and lookups. A new leader knows only when the log last had such a write, not what about. So a door's call that spans an election is refused if any came after it.

**Left.** A client that waits for less than 150 ms is not covered, nor is a later call that changed nothing under an earlier leader. A nearby client whose changes to one topic *succeed* without pause still starves a distant one.

`TestTheDoorGivesUpAChangeWhoseTicketsAreVoidedAgainAndAgain` went with the bound of three tickets, which left the end of renewals unchecked. It is back, and requires a hang-up at the request's deadline, and the first date on every ticket.

`TestAChangeThatSoonTimedOutUndoesNoLaterOne` and `TestATimedOutGrantUndoesNoRevocationThatChangedNothingBeforeAnElection` show what is still open, and are expected to fail.

## Since 2027-01-10

The dating that this entry describes has gone. [Late calls are judged by order](../../decisions/writes/late-calls-are-judged-by-order.md), and that entry names the tests that replace these.
