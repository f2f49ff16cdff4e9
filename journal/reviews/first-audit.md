# The first audit

This is the record of the first audit, made before the work on speed, and of the reviews that followed it. It is kept as
it was written, so "open" means open then. [third-audit.md](third-audit.md) has the promises, and [second-audit.md](second-audit.md)
what became of each finding. The recorder then spoke only the native protocol, without TLS.

**No entry was lost, doubled, reordered or read stale. Promise 5 was broken for single writers under overload**
([finding 1](#findings)). [An independent repeat after the fixes](#the-independent-repeat) found no broken promise.

## The rounds

Five 8-core VMs held the replicas, three made the load, and one held an S3 archive. Their network is tunnelled and their
speed varies. Entries were 1,000 bytes, in 500 streams, from 300 pipelining writers. A quarter of those had timeouts of
2 ms to 1 s, so that refused and unknown were common. Three readers followed everything and 900 one stream each, beside
linearizable reads, retries and fencing. The small rounds used five 1-core VMs. Each round had a new cluster.

| round | commit | offered a second | entries in the log | saved / refused / unknown calls | faults | longest pause: one writer, all | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1: single faults, `delete_old` | 4ff9025 | 100,000 | 33.1 M | 22.7 M / 2.5 M / 9.5 M | 24 | **90.9 s**, 2.5 s | **broke 5** |
| 2: a random mix, archive | 59507cc | 55,000 | 21.8 M | 18.0 M / 0.6 M / 3.0 M | 54 | 4.6 s, 2.2 s | passed |
| 3: a random mix, `delete_old` | b90e9d8 | 70,000 | 30.2 M | 23.7 M / 0.7 M / 5.4 M | 43 | **5.4 s**, 2.1 s | **broke 5** |
| 1 again, after a fix | 442d2c3 | 100,000 | 37.8 M | 29.3 M / 2.0 M / 7.2 M | 26 | **6.4 s**, 1.4 s | **broke 5** |
| 3 again, after fixes | 8eee6cf | 70,000 | 30.4 M | 25.5 M / 0.7 M / 3.8 M | 43 | 3.5 s, 1.8 s | passed |
| 4: archive, buffered | 8eee6cf | 55,000 | | | | | no verdict: finding 6 |
| small: power loss, buffered | 59507cc | 200 | 39,570 | 36,979 / 6,065 / 9,024 | 4 | 0.8 s | passed |
| small: overlapping disk faults | d3a5a58 | 2,000 | 486,513 | 433,273 / 15,970 / 53,967 | 50 | 1.7 s, 1.6 s | passed |
| small: `strict_recovery`, buffered | 442d2c3 | 1,000 | 71,033 | 63,149 / 4,446 / 10,073 | 7 | 0.9 s, 0.7 s | passed |

That is 153 million entries and 190 faults in 30 minutes of faults on the large machines, and 61 more faults on the small
ones. A repeat has the same workload, schedule and seeds. Its count can differ, since a fault is skipped when its machine
already has one, and the length of a kill or a pause is drawn afresh. A first try at the small buffered round has no
verdict, because the harness hung before it had started one of the replicas.

The faults were power loss (the leader, a follower, a majority, all five), kills, shutdowns, pauses, partitions (clean,
one-way, partial), loss, delay, slow and full disks, clocks moved by up to a year, a machine replaced by an empty one,
emptied directories, old disks (copied back, and written over in place), damaged files, handovers and changes of
membership. No more than two disks were known to be lost at once.

A machine counts toward promise 5 from the launch of its process, or if its disk was lost or damaged, from when it
reports itself whole. One that is slow, lossy or full does not count.

## Can it see the worst bug?

A build with both syncs removed by `go build -overlay`, and `direct_io = false`, lost power on all five at about 600
appends a second (200 offered, and the retrying and fencing writers). The checker found **4,528 lost entries**, and broke eight other rules.

That power loss drops unsynced buffered writes. It drops an unsynced direct write only where the block had never been
written before, and keeps it elsewhere. So the real build was run with buffered writes too, in the rounds marked so.
With direct writes and no syncs, the cluster found its checkpoints damaged and never served again.

`go test ./assay/check` doctors a history for each rule, and requires that rule alone to break.

## Findings

1. **Under overload, single writers get nothing saved for over 5 s while the others are served.** In the first
   round there were 941 such gaps, of up to 91 s: the leader's full queue was shared unfairly, and a starved writer's
   appends landed only after their 30 s had run out. Since a4789bf the leader serves connections in turn.
   The repeat still had three gaps, of 5.1 to 6.4 s, all after a majority lost power, when every writer sends its
   backlog at once. The cause is not confirmed: a client may hang up because its ping waits behind its own appends.
   For what happened next to this and the others, see [the developers' repeat](#the-developers-repeat).
2. **Elections with no fault.** About 20 came in three minutes of the first round, most while a replica was filling in.
   There were far fewer in its repeat. The VMs' own network fell silent for 160 to 540 ms about once a minute, which may
   explain some. The cause of the rest was not found.
3. **A follower that falls behind the cache needs snapshot after snapshot.** The first round sent 95, of up to 54 MB.
   After 41d7e91 its repeat sent 69. At 100,000 a second, followers fall behind with no fault at all.
4. **A plain pipelined append was answered as saved without its index,** 256 times for one writer. 601236a is meant to
   mend it. The checker has no rule for this yet.
5. **Followers stand against a leader that is only busy,** saying that clients cannot reach it: 9 to 32 times a round,
   most often in the last one, on 8eee6cf. Not every one was checked against the faults in force. Open.
6. **`Client.Status` can succeed with a leader and no members.** It did so in round 4, in which two directories were
   emptied, and that crashed one recorder, so the round could not be judged. The recorder now allows for it. Open.
7. A replica whose clock is far off cannot use an S3 archive until it is put right. It logs why.

Without faults, this version took about 122,000 appends a second when 150,000 were offered, with a p99 wait of 10.7 s.
At 100,000 the p99 was 1.3 s in one round and 12 s in another, and at 70,000 it was 0.6 s, and then 23 ms on 8eee6cf.
Each figure is from the first half minute of a new cluster.

## The developers' repeat

Those who wrote the fix ran round 1 once more, on 08eb128, with the same workload, schedule and checker, on new VMs of
the same size. **It passed.** The log took 34.3 M entries through 26 faults, and 30.4 M calls were saved, 5.4 M refused and
2.5 M unknown. The longest pause was 3.8 s for one writer, while the leader was losing 20% of its packets, and 1.1 s for
all. After the power losses no writer's pause reached 1.9 s. The last fault, damage under a running replica, was skipped
because a new member was still filling in.

- **Finding 1.** The guess was right, and was reproduced on one machine: backlogs overflowed the network, and clients hung
  up and sent them again. Each client now has a window ([journal/decisions/clients/client-window.md](../decisions/clients/client-window.md)). More calls
  are refused and fewer unknown, because a backlog now waits in the client.
- **Findings 2 and 5.** Each of the 20 changes of leader came with a fault or a handover. Followers stood against a leader
  10 times: 9 while its links were cut, lossy or slow, and once when that follower's own network was silent for 1.4 s.
- **Finding 3 is still open:** 103 snapshots, of about 1 MB where we looked. The leader's link is the limit. Its sockets to the
  followers were all full, and carried about 125, 110 and 75 MB/s. The log commits at the pace of the two fastest
  followers, so the slowest falls behind by the whole cache every few seconds. Nothing slows writers down for a minority.
- **Finding 6.** A request for any replica's status now passes over one that knows no members.

Without faults these VMs held less than the first audit's did. At 70,000 a second the tunnel that carries the leader's
traffic already used a whole core. Each row is one run of about 20 s. A quarter of the writers give up early, so
fewer calls are saved than are offered even when the log keeps up.

| offered a second | calls saved a second | median wait | p99 wait | longest pause of a writer |
| --- | --- | --- | --- | --- |
| 45,000 | 41,000 | 16 ms | 213 ms | 0.2 s |
| 70,000 | 56,000 | 303 ms | 7.5 s | 0.4 s |
| 70,000, with the window held wide open | 52,000 | 626 ms | 3.9 s | 2.6 s |
| 100,000, before the round's first fault | 80,000 | 781 ms | 16 s | |

So under overload the window keeps every writer moving, but does not give them equal shares, and the p99 wait is longer.

## The independent repeat

A second reviewer ran these rounds on **e9ea870**, with the first audit's workloads, schedules, seeds and checker. That
reviewer had written none of the code but one small fix, which is described below. The only change to the set-up was
`insecure = true`, which replicas now need. Every run that was started is listed.

| round | offered a second | entries in the log | saved / refused / unknown calls | faults | longest pause: one writer, all | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 1: single faults, `delete_old` | 100,000 | 33.9 M | 30.0 M / 5.4 M / 2.6 M | 25 | 3.9 s, 1.1 s | passed |
| 2: a random mix, archive | 55,000 | 20.7 M | 17.7 M / 1.6 M / 2.2 M | 55 | 1.5 s, 1.1 s | passed |
| small: overlapping disk faults | 2,000 | 458,334 | 397,932 / 15,190 / 55,726 | 60 | 1.7 s, 1.6 s | passed |
| small: `strict_recovery`, buffered | 1,000 | 71,142 | 63,237 / 4,304 / 10,103 | 7 | 0.7 s, 0.6 s | passed |
| small: power loss, buffered | 200 | 23,986 | 22,058 / 5,018 / 5,428 | 2 | 1.3 s, 1.3 s | passed |
| the same again | 200 | 28,320 | 25,617 / 4,514 / 7,936 | 3 | 0.7 s, 0.6 s | passed |

The buffered round calls for four power losses. The reviewer's slip left the first run with two, and the harness dropped
one from the second. In round 1 the harness turned the damage to a stopped leader into a plain kill, since it counted
too few whole replicas, and one handover of six did not happen. No replica crashed, and the two large rounds had no
unconfirmed election.

- **Round 1's load is still more than these VMs hold.** In the 18 s before its first fault, 80,600 calls a second were
  saved of 100,000 offered, with a median wait of 370 ms and a **p99 of 13.5 s**. Promise 5 asks only that each writer
  gets something saved. Followers installed 86 snapshots, so finding 3 stands.
- **A leader on a poor link is replaced late, or not at all. Open.** With its packets delayed by 200 to 300 ms, followers
  stood against it seven times, and won only as the delay ended, after 8 s. The round's seven longest pauses, of 2.4 to
  3.9 s, all began then, so a longer fault might break promise 5. With 20% loss it was replaced after 6.8 s.
- All 13 challenges in round 1 came while the leader's links were cut, lossy or slow. Round 2 had none.

Not repeated: rounds 3 and 4, so no machine was replaced by an empty one, and the build without syncs. Finding 4 still has
no rule. **Later changes were in no round,** among them three to `internal/core/raft` that were only read: 458ccc5, 49952e5
and 179d563.

## A review of new code, and of tests that were changed after they failed

**The poller** (`internal/net/poll` and its users) is out of the simulator's sight. Reading it showed no lost wake-up,
lost byte or leak. Nor did a one-off run of 960 connections under the race detector, most with TLS, whose reads were lent
and taken back at random, and a fifth of which were closed midway. But the poller could be held up:

- It expanded compressed appends to check them, so 63 KB from one user stopped its other connections for 0.24 s. Fixed,
  with a test. The native door's tests had not used a poller at all.
- It still waits when the replica's inbox is full, and replies wait with it. That costs time and cannot deadlock. Open.
- A session is charged after its turn, so it can overshoot its share of memory by 256 KiB. Open.

**Leadership** (`internal/core/raft`) was read for safety, and no fault was found. Loyalty and turns decide only when a replica
stands or grants a trial. One thing is broader than the README's exception suggests: after a stall of 1.2 s, an election
that three proven replicas have won may count restarted ones too, and is then recorded as unconfirmed.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| 9b26b0b: the producer meets its only seed before that is frozen | Yes. It could not have known of another replica. | Yes. |
| The HTTP load sends base64 | Its bytes need not be text. The failing version was never committed. | Yes: bytes are compared. |
| 0d49ec6: the HTTP load gives up after 2 s | Yes for a frozen replica, which cannot answer. | It was not: it also hid a hanging door in the test of killed leaders. Restored in 403ff34. |
| 1fefb17: a message is late once a later term has been won | Yes. A winner may be deposed at once. | No check of a promise changed. The staging is looser by that one case: nobody need lead at that moment. |
| 0e4918e: `catchup` expects a lag of 85 million, not 89 | Not that could be found. No reason is given, and seed 1 lags by 91.0 million there. | It was not. Restored. |
| Kafka clients in the simulator get 30 s without progress, not 60 s in all | Yes. No speed is promised to consumers. | Stricter for a stall. A crawl now passes, and nothing there holds Kafka's producers to 5 s. |
| bb9e36a: the model's consumer joins again until it has its partitions | Yes. Real clients do. | Yes. |
| bb9e36a, 1a02c9f: the kafkajs example shuns a silent broker | No. The client was changed, and kafka.md says so. | Yes: the same faults and 5 s. It proves promise 5 only for that code, not for kafkajs as it comes. |
| 8199456: under `strict_recovery`, the simulator allows 0.5 s more if a rightful wait ends at the deadline | Yes. It excused a wait past the deadline, but not one that ended just short of it. | Looser by that case alone, which promise 5 does not cover. |
