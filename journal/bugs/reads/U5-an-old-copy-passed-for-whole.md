# U5: an old copy passed for the whole log

**Current.** A node that has had no leader for about two seconds, or has stopped copying, begins a plain read to the end only once a majority has confirmed it, unless the read says `stale` or names the node.

2027-01-10. **Found by** an independent review, by reading. A read at a node that was cut off ended with 200 or exit code 0, however old its copy. Promise 2 allows that, but a script that rebuilds a table cannot tell.

| option (the others by reasoning) | why or why not |
| --- | --- |
| Make every read linearizable | A round trip to the leader for each page, and no reads during any election. |
| Tell the reader the copy's age | A script that does not look is misled as before. |
| Refuse at once while there is no leader | Every election would fail reads that are a moment behind at most. |
| **After twice the patience of a linearizable read, treat the read as one** | It reuses the barrier. A node that is cut off refuses at once, and in a long election the read waits. Go's client goes to another node. |

**Who counts as fresh.** A node that names a leader and is not stalled. A leader must also be in touch with a majority, since one that wakes from a pause still believes in itself.
A relay names a leader only while it keeps up. An edge passes the flag to its source, which judges.

**Kafka** was nearly right: ListOffsets is linearizable, and a fetch is sent away after 1.5 s without a leader. But that time was counted for each connection, so a new one got an old high watermark,
which clients report as the partition's end. The catalog now says that it is stale by the node's own count.

**The operator.** `--node` and `Query.Node` are documented to read that replica's own copy, so they imply `stale`. HTTP cannot tell a chosen node from a balancer's, so it needs the parameter.
The flag on the wire is the positive one, `Fresh`, since the doors' own searches, such as the reading back of a Kafka retry, must not be refused.

**Not changed.** A read with an end or without any waits for entries, and so claims nothing. HTTP's `until` is applied by the door, so such a read is refused too, even if the copy reaches that far.

**Cost.** A few comparisons in each turn of the feed. Test: `TestAnOldCopyPassesForWholeOnlyIfTheReadAsksForIt`, at a leader, a relay and an edge.

## 2027-01-10: a follower that wakes

An independent test paused a follower for six seconds, and sent it five reads. All five ended with 200 and lacked an entry that was six seconds old. A follower that wakes still names its leader, and the heartbeats
that queued for it are as old as the pause. So for two seconds after a gap of two seconds between its turns, a node now has such reads confirmed. To wait for the next heartbeat instead would not do, since nothing dates one.
A shorter pause leaves a copy no older than an election may. Test: `TestANodeThatWakesFromAPauseDoesNotPassItsCopyForWhole`.
