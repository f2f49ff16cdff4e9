# The rules of leadership, in full

These were in the manual, which now has only [what an operator meets](../../../docs/leadership.md).

## Health

Every replica sends the leader a probe each 80 ms, the way it would send a client's write. The leader answers once it is
taking writes and has committed all that it had when the probe came. `internal/core/raft/health` turns the delay into an opinion. It
sees only times and byte counts, so it cannot affect what is stored.

| the leader | a replica distrusts it |
| --- | --- |
| sends nothing at all, while this replica hears a majority: it is dead, frozen or cut off | after 0.53 s and two round trips, or at once if its port refuses connections |
| answers nothing: it is half cut off or out of room | after 0.6 s and a round trip |
| has a usual round trip over twice a majority's plus 25 ms, as when it is distant or starved of its processor; or its disk lags the majority's by over 75 ms | after 1 s |
| can commit only with the help of a replica that is as distant or as slow | after 1 s |
| keeps losing over 1% of its packets, and over six times as many as the links to a majority do | after 1 s |
| answers over 150 ms later than another replica could, and has lost half of the cluster's recent throughput (a quarter, if its own link is seen to lose packets) | after 1 s |
| was elected after a stall of over 1.2 s, is that distant and 150 ms further than a sound majority, and has yet to commit | as soon as this replica has the log that it won with |
| has run out of the room that it knows of, and hears no majority's peer statuses; or cannot widen a file that a majority has | as if it answered nothing |
| is late because of load, or because a majority's disks are slow | never. But a leader has no load before its first commit, and under 1 MiB in 0.6 s does not explain lost packets |
| is late, but no majority has the room and the links to commit for another | never |
| has had one message on its way to or from this replica for over 150 ms, and bytes keep arriving | never, unless this replica can send a majority twice as much in the same time (three times, if it is receiving over 1 MiB), which it tries every second (less often between distant sites). The time already spared then counts against the leader |
| is levelling the logs after its election, or has an append of over 1 MiB on its way to or from this replica, and bytes keep arriving | not within 2.8 s of its last good service (less between distant sites), and never while no majority without it is in touch, unless an election would count a restarted voter that is needed |

A replica that trusts its leader neither stands nor grants a pre-vote, and a leader steps down when it hears that a majority
distrusts it, or when it cannot read the writes that a majority forwards.
So **only a majority replaces a leader.** A voter then favours candidates that are well connected and that it
has not lately tried. Late in a stall, followers that have deposed a leader take no more new writes from it, so that their logs stand still for
the election. A candidate that needs a poorly connected voter lets the others try first.
A leader that was deposed as too slow, and wins again with a log that ends in that term, [hands over](../../bugs/overload/H7-a-slow-leader-wins-again.md) as soon as that log is committed, if a voter keeps up.
While a majority's flushes take 0.7 s or more, voters [give an election time to finish](../../bugs/overload/H7-elections-on-very-slow-disks.md) before they grant the next pre-vote.

The rule on load has failed when every link was full: see [finding 2](../../reviews/audit-passes.md#findings) of the audit.

Loss is counted, and not inferred from delay: each replica tells the others how many segments its TCP has had to send again
(on Linux), and how many peer statuses and heartbeats never came. A link that carries only a few hundred packets a second needs a loss of several percent
to be told from chance. A follower whose own link loses packets tells its writers, and they move.
A handover to a replica that would be distrusted for its distance is refused. So is the retry of one whose successor has led since, and been distrusted.

## Who leads next

The voter whose ID follows the leader's stands first, by 18 ms, and a handover prefers it if it keeps up. A Go client that keeps writing holds an idle
connection to that voter, so it need not dial when the leader changes. Allow for that in `limits.connections`. A leader that was frozen or cut off for over
a second refers all writes to its successor for its first 150 ms back, since its sockets are full of ones that have been saved meanwhile.

## A follower that is far behind

It asks a peer for a snapshot of the state: a well connected follower if there is one, or else the leader. It asks as soon as
it knows, even while there is no leader, and elections do not interrupt the transfer. A source that is silent for 0.3 s, or
slower than 40 MiB/s, is given up for the next. After two, any source that keeps sending is kept.
Until it has taken a frame after the snapshot it votes but does not stand, since it holds none of the entries. After that
it can win an unconfirmed election only if its voters hold, between them, all that it has yet to fill in.

## Notes on the longest pause

No term depends on the load or on the size of the state. A snapshot of a million streams and client IDs (66 MB) travels
during the first three waits, if its first source is sound. A replica with that state needs 0.8 s to start, before it is connected.
The first pre-vote costs nothing, since a voter grants it during its wait and says when that will end.

**The sum is at most 4.5 s up to a round trip of 65 ms and an fsync of 10 ms. It is at most 5 s up to 30 ms and 50 ms, or 150 ms and 4 ms.**
A better log gets what the promise can spare. `ExtraLogWait` is gone by 65 ms, and beyond 100 ms `BetterLogWait` shrinks too.
What is known to be committed is waited for without limit at any distance.
The shorter wait has a price after a rollback with no witness. Before voters [fetched a better log](../../bugs/recovery/L12-connected-holder-or-relay.md) as they waited, at 150 ms a connected holder whose disk was slowed by 150 ms came too late in 39 of 100
simulated runs, and an acknowledged entry was lost. That has not been measured again. A holder whose link is too slow still comes too late. The default rules that loss out.

The sum is not a proof. It takes the outsider that wins to be as near as the rest. One that is much further away takes longer to elect,
so late in a stall it gets no patience once its log has arrived. Two that are only a little further away can still lead in turn.
[testing.md](../../../docs/testing.md) says how often.

[performance.md](../../../docs/performance.md#failover) has measured pauses. The reasons, and what was tried, are in the journal: [health](one-measure-of-health.md),
[distance and loss](far-apart-and-lossy.md), and [shorter failovers](shorter-failovers.md).
