# late-2: calls that began together overtook each other

2027-01-09. Found by an independent test of [the dating of calls](b-last-2-the-door-renewed-tickets-without-end.md), which caused it.

**How it showed.** Ten librdkafka clients granted and revoked different ACLs of one user at once. With syncs of 10 ms, the door hung up on 14 of 50 calls. With the leader paused for 250 ms it was 25 of 50,
and 10 of 15 HTTP changes to different settings of one topic got 503. No client had given up. 59dc9c7f failed none.

**Cause.** The leader compared a call's beginning with the time of its rival's last ticket. So of calls that had all waited 150 ms, the first to succeed overtook the rest.

**Fix** (`latestBeginning` in state/overtaking.go). It compares the two beginnings. The rival's `Began` will not do as it is: it errs early, so a slow ticket would hide a younger call.
The error is within the ticket's round trip, which the leader sees and adds. A call that came through no door still counts from its ticket.

**Test.** `TestOfTwoCallsThatWereHeldUpOnlyAYoungerOvertakes`. On real processes none of those calls fails now, also with syncs of 40 ms.

**Cost.** Eight more bytes for each subject that a leader remembers. No format or message changed.

**Left.** A rival whose last ticket took over 150 ms to come back still seems younger than it is. A grant that really is younger still overtakes a waiting revocation of another ACL of the same user.

## Since 2027-01-10

The dating that this entry describes has gone. [Late calls are judged by order](../../decisions/writes/late-calls-are-judged-by-order.md), and that entry names the tests that replace these.
