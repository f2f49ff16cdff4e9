# Tickets: no late copy of a write does harm

## The problem

Only appends had numbers. Every other write was repeated "because doing one twice does no harm", and meant "whatever is there when I arrive". A node that is paused with one
in its socket forwards it when it wakes. [clients-1](../../bugs/writes/clients-1-a-late-deletion.md) lost 100 acknowledged entries so, with no call failing.

Three things are needed. Of a call's copies at most one takes effect. None does after the call has been answered. And a call that ended as unknown, and was made again, must not come back after the second.

## Options

Only the last was built. The others were thought through, and not measured.

| option | why not |
| --- | --- |
| A random ID for each call, and a table of those that are done | It does nothing for the call that ended as unknown: the second call has another ID. |
| Read a version, and write if it is the same | A retry cannot tell its own first try from a rival's write. A missing row has no version, so a deleted cursor comes back. |
| A log position in each request, and in each row that of its last change and the call's ID | Sound. But every table needs two fields and a mark for deletions, a renewal of a lease that changes nothing must be logged to stamp its row, and each call needs a linearizable read first. The row's ID is gone once a rival has written. |
| **The leader issues a ticket** | Chosen. |

## The design

A write of this kind is first sent with no ticket, and earns only `NeedsTicket` and a ticket: the term, and the leader's steady time. A late copy of that first try is harmless, since only a call that is still waiting sends the second.
The leader keeps, for each subject, the latest ticket that has succeeded, and honours only later ones, [each once](../../bugs/writes/b-last-2-the-door-renewed-tickets-without-end.md). No ticket outlives its term, so none of that is stored.
A void ticket is answered with a new one, after the round has confirmed the leader. So a call has one ticket that counts at a time, and that answer also ends the client's doubt about its earlier tries.

One thing is stored: a `Receipt` behind each such command, of which the state keeps the last 1,024. A retry that finds its receipt is told that it is done, by any leader. One that is in doubt and older than what is kept gets `Unchecked`.

- A decision voids only *earlier* tickets of its subject. To void all that are out would let one of N rivals through in each round, and a thousand Kafka producers do create one topic at once.
- A claim's subject is its worker, so workers do not contend. It is also void if one of its shards has since been set or deleted.
- A change of users that changes nothing still goes to the leader. Otherwise "revoke" would succeed by a read, and an earlier "grant" land behind it.
- Trims, stream endings and moves need no ticket, as they name offsets or generations.
- `InitProducerId` with a transactional ID, `AddPartitionsToTxn` and `AddOffsetsToTxn` get tickets and no receipts: the door never sends a ticket twice.

## A late success under an old ticket

The simulator found this on the day that tickets came: `tideline sim --kafka --seed 1491` logged a worker's claim after the call had succeeded. The check was right.

1. The claim went through a slow proxy with its first ticket. It changed nothing, so the leader spent the ticket, logged no receipt, and answered OK.
2. The client had given that try up. Its retry found the ticket spent and no receipt, and got a second ticket, which the client sent.
3. The first OK arrived. The caller counts a late success for the try that took its place, a rule from before tickets, so the call ended.
4. The second ticket still counted, and this time the claim changed the shards.

Now the caller forgets a call's given-up tries when it is handed a ticket, and waits for the answer under that ticket. It loses nothing: had an earlier try logged anything, the leader would have found its receipt and issued no ticket.
This covers every write that can succeed without a command. The Kafka door never sends a ticket twice, so it has no such tries.
`TestALateSuccessEndsACallOnlyUnderItsPresentTicket` fails without the fix. The cost is that such a call waits for its last try. No format changes.

Two other fixes were not built. A receipt for a write that changes nothing would put each renewal of a lease on disk. To ignore all late successes of these writes could starve a client that keeps moving between slow nodes.

## What is left

A call that ended as unknown, and was not made again, cannot be told by the leader from one that is still waiting. So it can take effect once, within 5 s and the same term. The clock only voids tickets, so no answer depends on it.
For the two writes that undo work, the ticket holds the topic's ends or the cursor's position, and is void if those have moved. That alone would make a topic with live producers impossible to delete, which Kafka's users do.
At first a call that had seen them move once was no longer held to them, and so could take later entries. Now a deletion always is. When appends have voided its ticket, the leader answers that topic's appends as busy until the next
ticket comes back: for at most twice the last round trip, from 100 ms to 5 s. Safety rests on the ends alone, and the pause only lets the deletion through. Appends pay one more length in two tests that they already made.
`TestADeletionThatWasGivenUpAmidAppendsRemovesNoLaterOnes` was marked. It now waits out the pause before its last append, and `TestATopicIsDeletedThoughItsWritersNeverStop` expects that append to be put off.
A cursor that has been seen to move is still set regardless.

A stock client's own copy, held up before the door, is a new call. So is a staged batch of a producer that keeps one epoch (K10).

## Cost

One more round trip to the leader for each such call, with no disk in it; this includes each renewal of a lease. About 25 bytes in the log, and up to 35 KB of state. Appends are not touched. Messages 9, state 6, command 107.

The timer in `replica/leftovers.go` stays, since it spares the cluster a flood of old appends. So do the loops that read a cursor's generation or the users' version, which merge concurrent edits.

## A regression: requests about thousands of topics

`TestNoRequestCostsFarMoreThanItsBytes` found it. Each topic of a Kafka request went to the leader twice, and was logged with a receipt. And at 65,536 subjects the leader voided every ticket that was out,
so 30,000 topics went a third time, each after a search of all receipts.

| share of the budget | `Metadata` | `CreateTopics` | `DeleteTopics` |
| --- | --- | --- | --- |
| before tickets | 75% | 99% | 99% |
| with tickets | 122% | 190% | 162% |
| one ticket for a request, and only the older half of the subjects forgotten | 89% | 122% | 120% |
| no receipts for it, its writes in bundles, and fewer hashes and lookups | 74% | 96% | 97% |

A ticket already counted once for each subject, so the rule is unchanged. A request's first 16 topics ask for their own, and the rest share the first that comes, marked `Shared`. It was issued during the call, so any later call's
ticket voids it. It holds no ends, and so deletes only a topic that never had an append. Any other gets a ticket of its own.
The door and the proxy send nothing twice, so there is no use for a receipt, and such a request no longer pushes out everyone else's.

The wrong guess was that sharing would be enough: two of the three had no room before. They still have little. The simulator's requests name too few topics to share a ticket. The tests are
`TestASharedTicketCountsOnceForEachTopicAndNeverLate`, `TestATopicThatASharedTicketCannotDeleteIsHeldToItsEnds` and `TestOneRequestCreatesOrDeletesHundredsOfTopics`.
