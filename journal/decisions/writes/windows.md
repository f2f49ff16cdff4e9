# How much may be in flight

2027-01-04

## The problem

A proxy and the leader each keep waiting writes in a fair queue. Everything past that queue is first come, first served: sockets,
the log and the disks. With a fixed window no one size was right:

- In `overload.plan` a proxy's window held 400 ms of its link. Copies came late, repairs doubled the load, and the cluster saved
  7 MB/s of the 20 that its links allow.
- Beside four importers on a 400 MB/s disk, small appends had a simulated p99 of 171 ms.
- A window small enough for those two cannot fill a path of 150 ms.

## What was tried

**1. One window that aims at 5 ms of queueing** (`30b0999`, `b08532a`), in the manner of FAST TCP. The simulator liked it:
`overload.plan` saved 17 MB/s, and the small appends' p99 fell to about 27 ms.

It was a disaster on real machines. Harrowgate fell to **38,000** a second on a jittery set of VMs, and to about 100,000 on one
machine. The simulator's profile of those VMs showed it too, but we had run only the rack's. There were two wrong assumptions:

- *That delay above the baseline is this sender's own queue.* On a VM it is mostly the host's stalls, and other senders' bytes.
  Sending less does not reduce it, so the window shrank to its least.
- *That a path has one rate.* A busy node works in batches, and is faster with more in flight. With 2 MiB the leader became
  stop-and-wait, at 100 syncs a second.

**2. Two limits** (`24d54d4`), which is what remains. All writes together may cause 75 ms of delay, which only a slow link reaches.
Large writes may cause 5 ms, and are held to that only if a small write was sent in the last second. The same jittery VMs then carried
150,000 a second.

**3. Telling the window the path's round trip** (`591e669`). When every link became slow at once, the window took about 5 s to learn
that the path was long and not full. The probes already measure that.

## Gathering

Writes gather for an eighth of the latency that they meet, and at most 2 ms. A lone write goes at once. So a slow network or disk gets
fewer, larger batches, and one machine and five can use the same defaults.

## The queue

Connections take turns, and one with no backlog goes first, as in fq_codel (`88dd57d`). Before that, a small append waited as long as
the importers did.

## Importers on one real machine

2027-01-05. neighbours.toml for 4 to 6 s on a quiet 32-core VM, three runs each, with the large writes' window changed by hand. The target is a p99 of 15 ms for the
small appends, while the importers keep 80% of their rate. Alone they had 183,000 to 208,000 entries a second, which is the disk's limit.

| the window for large writes | small appends' p99, in ms | importers, thousands a second |
| --- | --- | --- |
| the baseline and 5 ms, or 1.5 times the path's time (the first VM) | 122 to 168 | 170 to 178 |
| fixed at 2 MB (the first VM) | 35 to 45 | 116 to 119 |
| fixed at 4 MB (the first VM) | 30 to 37 | 156 to 179 |
| as in the first row (the second VM, with writers on the leader) | 50 to 66 | 214 to 245 |
| that, without the path's time | 35 to 120 | 187 to 197 |
| fixed at 4 MB (the second VM) | 24 to 28 | 185 to 198 |

The window fed on its own queue. A sync takes longer the more it writes, and both the path's time and the baseline include a sync. So we had large writes aim at a fixed
10 ms, with at least 4 MiB, until the baseline was well beyond that (`c411d7d`). On a third VM the small appends' median fell from 26 to 30 ms to between 21 and 24. But their p99 was 65 to 93 ms, against 64 to 82
without it, so **it was taken back.** Our guess, not tested, is that the baseline itself rises with the queue. A fixed 4 MB is the best so far, and needs a sign of a long path
that the writes cannot lengthen, such as the pulses' round trip.

**The target is missed.** With 4 MB in flight the small appends' median is already 15 ms, and with 2 MB it is no better while the importers lose a third. Five replicas share one disk, and a small append waits for
the sync under way and then for its own. Admission alone cannot shorten that.

The simulator does not show the fault: its rack gives 16 ms with and without that commit, with the importers at 85% and more, and `vms-good-day` went from 35 ms to 42. With a 400 MB/s disk its p99 stayed
over 22 ms even with one write in flight, because its background jobs take the disk 2 MB at a time.

## Importers again, with one write to a commit

2027-01-08. neighbours.toml for 3 s on 24 cores of a shared Xeon, with five replicas on one disk. Each row is one run.

| the window for large writes | small appends' p50 / p99, in ms | importers, thousands a second |
| --- | --- | --- |
| the baseline and 5 ms, without the path's time (kept) | 20 / 35; 18 / 33 | 197; 218 |
| fixed at 2 MiB | 7.8 / 17 | 168 |
| fixed at 1 MiB, in a run in which the disk stalled | 5.5 / 182 | 106 |
| a baseline under 25 ms fades in 3 s, until it is measured again | 14 / 25 | 211 |

A fixed window would hold any path of 12 ms to 170 MB/s, and an open-loop mix of sizes would then fall behind for good. The fading ("Let a short path's baseline fade", removed by the next commit) cost such a path 11% of its rate in the
package's model, and 25% when it faded in 1 s. **The target of twice the small writers' own p99 is still missed.** They share the log with the importers, so they wait for whatever keeps its disk busy.
