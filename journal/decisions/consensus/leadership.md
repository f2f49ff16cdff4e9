# Followers judge the leader, and candidates take turns

2027-01-04

## The problem

Promise 5 lets two replicas do anything short of lying. Sweeps kept finding one of them elected, or kept, while it was
lossy, slow, dropping one kind of message or running on an odd clock. Real machines showed the opposite fault: with
saturated networks, about 20 elections in three minutes with nothing broken.

There have been three designs.

1. **The leader judges itself.** Each finding got a patch, until it had five ways to do so. One seed in 1,000 to 2,000
   still failed, because the decision rested on heartbeats, which say little about service, and on the suspect's own clock.
2. **Followers judge it, moment by moment** (up to `d2886fc`). Six seeds in 100,000 failed, as did `leader-that-crawls` in
   4 of 31. On real machines a leader with 200 to 300 ms of delay was challenged seven times, and kept its place for 8 s.
3. **Followers keep a grudge,** which is what follows.

## Why the second design failed

| cause | seen in |
| --- | --- |
| Each commit wiped the slate clean, so three followers were seldom disloyal at the same moment. | 52286, 81271, `leader-that-crawls` |
| A trial was a role, and the leader's next frame ended it. Under load that is within a millisecond. | 91746 |
| While logs grow, a request for a vote is out of date when it arrives. | by reading |
| Under load a follower always has something unsynced, and always takes a MiB, and either excused the leader. | by reading |
| Nobody judged whether the leader could confirm a read, which a write that adds no frame needs too. | 15143 |
| A candidate whose disk had once taken long gave the voters three times as long. | 36100 |
| The only replica that could win had a slow clock, and nobody prompted it. | 21857 |
| A late envelope from a replica's ended run broke the touch with it, and so began the grace period again. | `--rescues` |

The seeds are those of `d2886fc`. The last cause had broken no seed yet, but was behind most of the near misses. It was
found by ranking runs by their longest wait, which every sweep now does, under plans that test promise 5 alone
(`tideline sim --rescues`). Reading the ten slowest of 3,000 runs taught more than waiting for one failure in 15,000.

## The design

**Service** (`internal/core/raft/loyalty.go`). A heartbeat gives facts: where the log ends, what is committed, which round is
confirmed, and whether the leader is open for writes. A leader has *served as of* a heartbeat if it was open then, and
has since committed all it had then and had that round confirmed. No write or read needs more of it, so there is no list
of faults to detect. It is *failing* while that moment is over 450 ms ago. It is also failing while its link is poor, if
writes are piling up or the link was poor when it was elected.

**Strain** grows while the leader is failing, and fades eight times as slowly. At 200 ms the follower is disloyal. So a
leader that stops is given `Patience`, 650 ms. One that fails more than a ninth of the time is given longer, but not for
ever, and its followers stay disloyal long enough to agree.

**Excuses** (`excuses.go`). Nothing counts unless another replica could do better: the follower must have sound links to
a majority with room, and a timely disk. Nor does it count while the leader delivers over 2 MB/s and a quarter of the most
that this follower has lately seen. An overloaded leader and a distant one are equally late, but only the first is still fast.

**Neglect** (`neglect.go`). A follower whose forwarded writes get no good answer for 650 ms may challenge the leader alone.

**A trial is no role** (`candidate.go`). It runs while the replica goes on following, or waits for late ballots. Against
a live leader a log need only be as good as the voter's was 80 to 160 ms ago. The election itself compares exactly.

**Turns** (`turns.go`). A voter remembers for 6.5 s the last two that have had its vote or led it, and makes the latest wait
400 ms and the other 200 ms. A candidate on a poor link waits 600 ms.

A leader still resigns when it has no quorum or commits nothing. Followers do not wait for that.

## The sum

By the three sound replicas' clocks, a leader is either replaced within 650 ms and an election, or it is serving within
450 ms. An outsider that has had its turn waits behind the three. So, for faults that stay as they are:

| | none of the three restarted | one or more did |
| --- | --- | --- |
| restart, and find each other | | 0.1 to 0.6 s |
| the grace period, and a better log's own | | 2.4 s |
| first outsider: patience and an election | 0.8 s | 0.8 s |
| second outsider, likewise | 0.8 s | 0.8 s |
| waiting for turns | 0.4 s | within the above |
| the client finds the leader | 0.1 s | 0.1 s |
| in all | 2.1 s | 4.2 to 4.7 s |

A leader that is hidden from the clients adds the 0.5 to 0.9 s before they ask a follower to forward. This is a budget and
not a proof. It can be overrun by outsiders that first show a better log late in the stall. Each gets 0.6 s of its own,
because it may be the one intact holder. [A later entry](the-tail-of-promise-5.md) measures how near the sum is approached.

## What failed, and what was not built

- Barring a failed replica outright: it may hold the only log that can win. So a turn is only a delay.
- Deposing a leader for lost pulses or long round trips alone: that is what a busy leader looks like.
- Candidates timing their own turns: two stood in step, and split the vote three times running.
- Not comparing logs at all in a trial against a live leader. Replicas far behind then held elections that they could not
  win, which cost 200 to 570 ms and gave the bad leader another chance.
- Ignoring envelopes from a run that seems to have ended. Some carry the only sighting of a rolled-back disk, and the
  simulator said so 18 times in 15,000 runs.
- Letting clients depose a leader. They know best whether they are served, but any client could then cause an election.

## Numbers

Virtual time, so they do not depend on the machine. Other changes to the simulator lie between the two columns.

| | second design | third |
| --- | --- | --- |
| ordinary seeds that break promise 5, strict recovery's waits aside | 5 of 100,000 | 0 of 72,000 |
| `leader-that-crawls` | 4 of 31 fail | 0 of 100; the median wait is 0.8 s |
| `leader-that-hears-no-replies` | 20 of 20 fail | 0 of 20 |
| `candidate-after-a-hung-disk` | 20 of 20 fail | 0 of 20 |
| `leader-that-is-late` keeps its leader | 60 of 60 | 300 of 300 |
| `--rescues`: median, p99, p99.9, longest | | 0.45, 1.9, 2.8, 4.3 s |

Two more of the 72,000 reported a breach after the simulator had itself destroyed half of an even cluster's disks.

A later sweep, at `5afb62d`, found two more in its first 630,000 seeds. [docs/simulator.md](../../../docs/simulator.md) has both.

On five 8-core VMs at 60,000 appends a second, once each, by the replicas' logs and without an audit:

| the leader | before | now |
| --- | --- | --- |
| its packets are delayed by 200 to 300 ms | kept for the whole 8 s | replaced in 1.2 s |
| it loses 20% of them | replaced in 6.8 s | replaced in 5.4 s. It delivered 70% of the load until then, which excuses it. |
| it is overloaded for 15 s, with waits of 2 to 5 s | | never challenged |

Two seconds after the first of these elections, appends stalled for over a second with no challenge. The cause was not found.

## The check under strict recovery

The first check excused a majority that was still waiting at the deadline, and failed any other. But the outsiders choose
when the wait ends, and one that ends at 4.98 s leaves no time for a commit. Half a second of slack (`8199456`) made the
check looser and nothing else, so it was taken out again, and the system was made quicker instead: clients are now told
of a new leader. That still left 3 false alarms in 35,000 seeds, such as 1378 at `c03e427`. The present check times the
append from the end of the wait, and in return no longer excuses a wait that lasts. Two independent reviews accepted it.
