# b-final-1: a handover fails the changes that are queued on a Kafka connection

2027-01-09. Fixed. Found by an independent test of [the dating of queued calls](late-5-a-change-that-waited-its-turn.md), on real processes. It came with that fix.

**How it shows.** One librdkafka admin client alters 60 different topics at once, with a call for each. Syncs take 10 ms, and a handover follows after 0.4 s.
48 to 50 calls fail as overtaken, in 4 of 4 rounds. Without the handover none of 240 did, and before the fix none did with it. Nothing is lost.

One form needs no election. A client queues 40 grants for a user, and another revokes a different ACL of that user. The door hangs up, and 61 of 123 calls failed. Before the fix 1 did, and with another user's ACL none.

**Cause,** from reading. A queued change is dated from its arrival. A new leader knows only when the last change was applied, and so takes the connection's own older call for a younger rival.
Changes of users are rivals by account and aspect, not by ACL.

**Fix.** A receipt says what its call was about, and how old that was when it was decided. Every replica keeps the last 2,048 to 4,096, dated on its own steady clock as it applies them (`state/precedents.go`).
A new leader starts from those. Applying comes after deciding, so such a date errs late, which can only refuse.
A grant or revocation carries checksums of up to eight names, and is a rival only by those. They are the names that were asked for, since a revocation that found nothing must still stop a late grant. An overtaken call with others queued behind it gets a timeout, and no hang-up.

| option (the others by reasoning) | why not |
| --- | --- |
| Only the subjects | Sixty queued changes of one topic would still fail. |
| Only the ages | Any other client's change would still fail the queue. |
| Send the table with the handover | A leader that dies sends nothing. |
| Date a call from its turn again | That is late-5, which loses data. |

**What did not show it.** Restarts and kills of the leader. The client's connection is to that node, so its calls fail for that reason instead.

**Tests.** `TestANewLeaderRefusesOnlyWhatTheOldOneWouldHave`, and four cases in `TestChangesOfUsersOvertakeOnlyThoseThatTheyUndo`.

**Cost.** About 15 bytes in each receipt, and 300 KB of memory, besides topics' names. A change under a shared ticket has no receipt, so it counts from when it was applied, for its own topic.
A change of over seven accounts counts as about anything. A wildcard, or over eight names, is a rival of every ACL of its user.

## Since 2027-01-10

The dating that this entry describes has gone. [Late calls are judged by order](../../decisions/writes/late-calls-are-judged-by-order.md), and that entry names the tests that replace these.
