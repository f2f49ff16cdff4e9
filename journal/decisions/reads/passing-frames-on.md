# Followers pass frames on

2027-01-04. Since replaced: see [ordering-by-reference.md](../writes/ordering-by-reference.md).

## The problem

On five 8-core VMs, flood.toml stopped at about 150,000 entries a second. The leader used under two cores, but the
tunnel that carries a VM's traffic is one thread, and the leader's was full: 170 MB/s in and 630 out. A small program with
plain TCP showed what the network allows.

| | |
| --- | --- |
| one connection | 160 to 210 MB/s |
| 4 to 16 connections to one machine | 350 to 410 MB/s |
| one machine to four | 760 to 950 MB/s |
| four machines to one | 445 MB/s |
| all five to each other | 340 to 510 MB/s each. Four 3-core VMs got 180 to 330. |

So neither the leader's link nor any one connection can carry all the frames at 300,000 a second.

## The designs

All are in `internal/core/raft/spread.go`. Each was forced by its thresholds, and they were run in turn, three times, at `eb69781`.
The first is also how every commit before `e96d005` works, and is what `spare_leader = false` gives.

| flood.toml | entries a second | the leader sends, MB/s | snapshots |
| --- | --- | --- | --- |
| the leader feeds all four | 146,628; 145,364; 109,722 | 520 to 622 | 2; 1; 0 |
| it feeds two, and each feeds another | 165,276; 185,311; 143,616 | 373 to 534 | none |
| it feeds one, which feeds the other three | 248,338; 278,162; 233,343 | 295 to 322 | none |

One copy carries the most, but every commit then waits for two hops and for whichever follower came first. Four copies
are the quickest when there is little to send. So the leader goes by how much is uncommitted: four copies, two from
128 KiB, and one from 2 MiB. That needs no estimate of the network, since a full link is what makes bytes pile up.

The issue suggested feeding the two fastest. That puts every byte on two connections, and one connection is too slow. So
the first follower is chosen anew for each frame, and frames that overtake each other wait at the follower.

## What went wrong on the way

- **It fell back to four copies, and stayed there.** At first a follower could pass frames on only if it had acknowledged
  what was sent 40 ms before. Under overload none had, so the leader sent more, which kept it overloaded. A follower is now
  judged against the commit position. And the leader keeps its backlog to itself, with only 6 MiB on the way to a majority.
  Half of that gave 241,000 to 260,000 a second, beside 276,000 and 293,000.
- **Taking turns let one slow machine set the pace.** One VM was losing two cores to its host. Receipts now tell the leader
  who has passed what on, and it picks the follower with the least outstanding. That VM's share fell from 25% to 18%.
- **A follower that dropped out never came back.** Fed directly over one connection, it could not outrun the log, and got
  snapshot after snapshot. A leader with a standing backlog now waits for it, for at most a third of its time (`pace.go`).
- **Frames of 1 MiB** take 5 ms for each hop. They are now 256 KiB.

## Falling back

Every 80 ms the leader asks a follower, directly, whether it has what was sent by the check before. The question is
about the log in memory, so a slow disk is not taken for a slow way. A refusal makes the leader feed that follower itself,
for 80 ms at first and up to 10 s if it keeps happening. A refused connection brings the check forward. A follower that
misses two heartbeats is not asked to pass anything on. With two copies, one failure stalls only one team, and commits go on.
With one copy, a follower that freezes stalls them for up to 160 ms.

Safety rests on nothing new. The frames are the leader's, they are taken only in its term and name, and they are acknowledged
to it. `forwarders-that-fail.plan` is the story for promise 5, and the drawn seeds vary the thresholds.

## Not built

- *Several connections to each peer.* Between two machines they doubled the rate. Among five that all send they gained
  nothing, and changing the first follower already uses sixteen.
- *Another congestion control.* Reno and CUBIC did no better than the system's BBR.

## Direct against buffered writes

In the same runs, `direct_io = false` gave 243,568; 240,538 and 232,828, against the last row above. The network is the limit,
so the ranges nearly meet, but direct writes were never slower, and [real-disk.md](../../measurements/real-disk.md) shows them to be two to four
times as quick alone. They stay the default. The loser is still there, for file systems that have no direct I/O.
