# H7: what is left of promise 5

2027-01-05

Each of these is open, and has a test in the README's known issues that is expected to fail. None loses anything.

**A light writer in an overload.** Small writes were served in the order that they came. Now, once the first has waited 100 ms, each connection keeps one
write in the front line and the rest take turns (`thinFront`). And a write of up to 16 KiB is small even under the simulator's tiny limits, as it always was in
production. Together they took the test's plan from 31 failures in 40 seeds to 3 in 20. In the one of those that was read, the writer's proxy gave its write up, and the
next turned it away as busy: the room that is kept for light writers had been used by the others' retries.

A later trace showed more. That plan saves about five writes a second, and the leader's queue is full of tries that their proxies gave up seconds ago. Each route that a client has tried
has a line of its own there, so one append takes up to five turns, and a light writer's retry is refused because its first try is still waiting. The plan misses in 40 of 200 seeds.
Expiring the leader's queue was tried and undone: 25 misses in 100 after 4.6 s, and 48 after 2 s, since a stale try still gets its append saved. A cure would let a retry take over the place of its earlier try.

**Two outsiders lead in turn.** At 150 ms, outsiders that are 80 ms slower are not distant enough to be passed over. Each can win a term, and costs 1.5 s.
If a split vote comes first, that is too long: 1 seed in 1,000. Calling them distant sooner would hold back sound replicas at a third site, and was not tried.
If every link was slow until the majority's recovered, the first of them is also [spared](H7-racing-a-slow-leader.md) for up to 1.6 s more: 2 seeds in 300, and none at `373dcb2`.

**Full links.** The causes [have since been traced](H7-full-links.md), and most are fixed. The round `crowded` shows it on real TCP. The simulator does not. Before that, in three runs on four busy cores, a writer paused for 9 to 12 s (22 s in the audit), and there
were up to two elections. The cause was then only partly traced. In one writer's history nothing was answered for seconds, while its backlog grew as long as its timeout. Three things were tried:

- Refusing stale appends sooner was kept. Fewer ended as unknown (3,000 to 6,000, against 9,000), but the pauses stayed.
- Larger windows whenever commits were slow made the pauses 30 s, and were undone.
- Leaving a node whose reported latency cannot explain the wait made eight elections and three times as many pauses, and was undone. It was meant for
  `--rescues` seed 5002071 at `373dcb2`, where a client keeps to a proxy with a slow clock for over 3 s. So that is open.

**Distant sites on real TCP.** In the round `distant` at `373dcb2`, Kafka writers paused for 7.1 s after a power cut, and an HTTP writer for 5.2 s when the leader froze just after two
replicas had rejoined. In the second, three leaders were elected a second apart. The pauses after a power cut [have since been traced](H7-distant-doors.md), and those elections have not.

**Through a relay at 150 ms** (`--rescues` 5010608). In the shrunken plan a slow outsider wins first, and a sound leader follows at 3.2 s. The relay can forward from 3.9 s, and a new client then needs
two commits, for its ID and its append, of three round trips each. No one step is wrong, and no cure was tried.

**A proxy with a slow clock** (`--rescues` 5002071) still misses steadiness in 4 of 200 seeds of its plan. **Backlogs after faults** (`--kafka` 1805) miss it in 2 of 20. In the one that was
read, the leader was steady, other writes took seconds under the plan's tiny limits, and the light writer went through three relays unserved.

`--rescues` 81 and 226 pass now, and so do 20 seeds of the shrunken plan of 81. Changes since have reshuffled them, so that shows no cure for 226. It was a probe that waited over 3 s
under a healthy leader, like the two above. 5007694 passes too, and its kind is the two outsiders.

**A starved leader** led for 3.4 s in the model with a quarter of its processor, 3.2 s with a tenth and 1.3 s with a twentieth. With half it was kept, and the append p99 was 63 ms.
**A reader** 300 MB behind a log of 10 MB/s came level in 8.5 s on disks of 40 MB/s, and not within the run on disks of 20. The model has no turnstile. No cure was tried for either.

`TestTheScarceResourceSetsTheRate` was near its limit for the link because it measured while the leader still took all writes
itself. With its warm-up of 2 s the busiest link is 91% to 97% full in 12 seeds, against a limit of 80%.

## Outside the terms of promise 5

**The only holder has a slow link** (finding 1 of the audit). After a rollback, committed entries are on one disk. A later append is saved only once it is on a majority, and a log is a
prefix, so those entries must first cross that replica's link. No protocol can resume sooner without losing them. Tideline sends each follower its own copy, so it takes up to three times that least time.

**A power cut on a crowded machine** (7.5 s). For 2.7 s of that a process of the majority was still starting, and so was not connected. That leaves 4.8 s.

## Later

2027-01-08. With [the new queue](../../decisions/writes/heaviest-first.md#placing-each-write-once) and [window](../../decisions/writes/queueing-delay.md), the light writer's plan passes 400 seeds of 400, and its test is an ordinary one. The backlogs after faults miss in 1 of 400.
A proxy with a slow clock was traced in one run. It had lost a write, and needed seconds to time that out, while it said that it was saving others in 0.1 s. Its client took that for a queue. A client now stops doing so
after a second and four times the proxy's own figure. H49 still misses in 3 of 100 seeds, H50 in 1 of 150, and H51 in none of 100, as before. Nothing was done for H49, H51, H5 or H62.

**A soak** of 30 minutes at `a84026cb` had 550 appends a second and a fault every 20 s, with everything on one core. Its audit passed. Each replica's resident memory rose steadily from about 200 to 540 MiB.
In the one that was profiled only 88 MB was live after 26 minutes, and 95 after 29. The collector lets so small a heap grow fivefold. Nearly all of it was messages from peers, as the caches of frames and bundles hold them, and the archive's hashes.
A second, with standbys, passed its audit too, and had no election without a fault. Its longest pause was 3.7 s, on a core that other work shared. The replicas' live heaps were 42 to 48 MiB after 3 minutes, and 70 to 83 at the end.
Those caches are bounded, and may only have been filling. **But neither run levelled off, so a slow leak is not ruled out.**
