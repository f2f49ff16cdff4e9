# Followers judge the leader, and candidates take turns

2027-01-04

## The problem

Promise 5 lets two replicas do anything short of lying. Sweeps kept finding one of them elected, or kept, while it was
lossy, slow, dropping one kind of message or running on an odd clock. Each finding got a patch, until a leader had five
ways to judge itself and voters had three to refuse a candidate. One seed in 1,000 to 2,000 still failed.

Real machines showed the opposite fault. With saturated networks an independent audit saw about 20 elections in three
minutes with nothing broken, because a leader's control messages were over 300 ms late.

Both had one cause: the decision rested on heartbeats, which say little about service, and on the suspect's own clock.

## What was chosen

**Loyalty** (`internal/raft/loyalty.go`). A heartbeat gives facts: where the log ends, what is committed, and whether the
leader is open for writes. A leader has *served as of* a moment if it was open then and has since committed all it had
then. A follower is loyal while that moment is under `Patience`, 650 ms, ago. The same limit applies to an answer to
forwarded writes, and one over a poor link does not count if clients keep forwarding. Against needless elections:

- Each MiB of new frames counts as service, however late the commits are.
- The clock stops while the follower's own disk is what the leader waits for.
- Lateness counts only if the follower has sound links to a majority with room. Otherwise only silence does.

While writes pile up, a commit buys only 20 ms, or a leader that trickles would keep its place.

**Turns** (`internal/raft/turns.go`). A voter remembers for 6.5 s who has had its vote or loyalty, and makes each wait
200 ms for every one ahead of it, least recently tried first. Each further vote costs a place. A candidate on a
poor link waits at least 600 ms, and none waits over 800 ms.

**The grace period** no longer starts again under each leader. It runs from when the voter has had a majority in touch,
and a better log's own period starts no later than its first attempt to lead. Once a stall has lasted a grace period, an
election counts the restarted replicas from the start.

A leader still resigns when it has no quorum or commits nothing. Followers do not wait for that, but a sound leader
that needs a restarted replica must free its own vote.

## The sum

For faults that stay as they are, by the three sound replicas' clocks:

| | none of the three restarted | one or more did |
| --- | --- | --- |
| restart, and find each other | | 0.3 to 0.6 s |
| the grace period, and a better log's own | | 2.4 s |
| first outsider: patience and an election | 0.8 s | 0.8 s |
| second outsider, likewise | 0.8 s | 0.8 s |
| waiting for turns, usually 0.6 s at most | 1.8 s | mostly within the above |
| the client finds the leader | 0.4 s | 0.4 s |
| in all | 3.8 s | 4.7 to 5.0 s |

A leader that is hidden from the clients adds the 0.5 to 0.9 s before they ask a follower to forward. This is a budget
and not a proof. It can be overrun by an outsider that first shows a better log late in the stall, which gets 1.2 s of its
own because it may be the one intact holder, and by a leader that stays just inside `Patience` and then fails.

## What failed, and what was not built

- Barring a failed replica outright: it may hold the only log that can win. So a turn is only a delay.
- Deposing a leader for pulse loss or round trips: that is what a busy leader looks like. Links only order candidates.
- Candidates timing their own turns: two stood in step, and split the vote three times running.
- Taking frames and acknowledgements as full proof of life: a leader whose heartbeats were lost confirmed no reads, and
  held every write behind one that added no frame. Frames now stand in for heartbeats for about a second.
- Crediting any prompt commit under a backlog: at 30% loss enough were prompt, and 45 runs in 48 kept the leader.

## Numbers

Virtual time, so they do not depend on the machine.

| | before | after |
| --- | --- | --- |
| seeds that break promise 5 | 2 of 2,000 | 7 of 48,000 |
| time to resume: median, p90, p99 | 58, 1,283, 2,560 ms | about 53, 1,080, 2,100 ms |
| leader killed: median, longest of 100 | 108, 409 ms | 108, 258 ms |
| leader frozen or cut off | 360, 657 ms | 708, 859 ms |
| `leader-that-is-late` keeps its leader | 0 of 60 | 60 of 60 |

The price is the silent leader, which is now waited for twice as long. The effect on saturated real machines has not
been measured yet.

## Still open

The sum leaves no slack after a restart, and about one seed in 7,000 still breaks promise 5. In `leader-that-crawls`, 4 seeds of 31 keep the lossy leader for over 5 seconds.
The same sweep had three failures of other checks, not yet explained: a disk taken for lost, a stuck reader, and a
replica that never held the whole log.
