# b-final-1: a handover fails the changes that are queued on a Kafka connection

2027-01-09. **Open.** Found by an independent test of [the dating of queued calls](late-5-a-change-that-waited-its-turn.md), on real processes. It came with that fix.

**How it shows.** One librdkafka admin client alters 60 different topics at once, with a call for each. Syncs take 10 ms, and a handover follows after 0.4 s.
48 to 50 calls fail as overtaken, in 4 of 4 rounds. Without the handover none of 240 did, and before the fix none did with it. Nothing is lost.

One form needs no election. A client queues 40 grants for a user, and another revokes a different ACL of that user. The door hangs up, and 61 of 123 calls failed. Before the fix 1 did, and with another user's ACL none.

**Cause,** from reading. A queued change is dated from its arrival. A new leader knows only when the last change was applied, and so takes the connection's own older call for a younger rival.
Changes of users are rivals by account and aspect, not by ACL.

**To try.** No fix has been built. Tell a new leader when the last changes began, or what they were about. To date a call from its turn again would bring back late-5, which loses data.

**What did not show it.** Restarts and kills of the leader. The client's connection is to that node, so its calls fail for that reason instead.

**Test.** None yet.
