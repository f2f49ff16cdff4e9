# One measure of health

2027-01-04

## The problem

An independent review found leadership lost for no good reason, and kept when it should not be.

| | found |
| --- | --- |
| one follower with a dead data connection | 40 elections in 30 s on real processes |
| overload, or five equally slow disks | 10 elections in 12 s simulated; 19 handovers in 30 s on real machines |
| a state of 66 MB | promise 5 broken, since the time of a snapshot was added to five timers |
| restarts over 150 ms links | 7 of 13 broke promise 5 |

Five mechanisms judged the leader ([leadership.md](leadership.md)), and one of them let a single follower depose it.

## Options

1. **Rotating views,** the review's prototype. It had 17 extra elections under overload, and a worse tail. Not taken further.
2. **Compare the leader's latency with the other replicas', all to all.** Overload and a throttled leader look the same by it,
   as they do by any one latency: the backlog divided by the rate. Argued, not built.
3. **Excuse a leader that reports a backlog.** Clients with windows hold their backlog in the log, where no flag shows it. Argued.
4. **One probe along the path of a write, compared with what this replica could do, and excused by throughput.** Chosen.

[docs/leadership.md](../../../docs/leadership.md) has the rules. The probe and its answer are the same kinds of message as writes and
results. A message of its own was simpler, but a leader that dropped only results would have passed it.

So it is not quite one number. Delay cannot show a leader that is 100 ms away and still carries the load, since throughput excuses
it. The pulses' round trip and the lag of the leader's disk are therefore held against it whatever the load. The disk is judged by
its lag behind the commit, since a leader writes a backlog in larger batches than it sends it, and its syncs are longer under any overload.

## What failed on the way

- **Judging by the oldest unanswered probe whenever throughput dipped.** One dip under overload turned seconds of excused
  delay into distrust at once: 32 extra elections in three runs of `overload`. Excused time now stays excused.
- **Counting "half of the peak" without a time limit,** as the old rule did. A throttled leader reached it now and then, and was
  excused for 0.6 s each time. It is now a sliding window.
- **The least of five round trips.** A leader that runs for 10 ms in each 100 has a fine least round trip, and kept its place with
  a p99 of up to 1 s. The median shows it. We feared that overload would then set off elections; it set off none in the runs below.
- **A margin of 50 ms for any lateness.** Two followers that copy nothing to the others make every frame need a repair, and the
  leader was blamed in 1 of 16 seeds of `copies-that-fail`. Lateness that nothing ties to the leader needs 150 ms.
- **Lengthening every timer by the round trip.** A pre-vote that was won was then replaced by the next before it was acted on,
  and rivals split the vote up to four times running. Of about 375 distant plans, 12 broke promise 5. Pre-votes are now frequent
  at any distance, one that is won is kept, and rivals stand in the order of their IDs. A voter also stops waiting for a candidate
  that says it has failed: without that, 7 of 4,000 plans broke promise 5 and not 2.
- **Expecting half as much of each next source of a snapshot.** When the receiver's own link was the limit, it began again three
  times. Only two replicas can be broken, so the third source is kept.
- **A snapshot before the election reopened a loss of entries.** [evidence-of-a-commit.md](../recovery/evidence-of-a-commit.md) has that.

The check of steadiness first failed in 41 of 3,000 plans. Most were not leadership's: commits really stalled, for repairs of
compact frames that were refused or could not be used. One more was a leader whose link spoiled writes and spared probes.

## Numbers

| | before | now |
| --- | --- | --- |
| a follower with a dead data connection, five real processes, 30 s | 40 elections (the review's run) | 0, and no pause |
| `overload`, 12 s | 10 extra elections | none in 39 of 40 seeds |
| five real processes and their load on 8 cores: a flood for 15 s; 400,000 a second offered for 25 s | | no election in either |
| a real state of 66 MB, three restarted, two useless leaders; one seed | over 5 s | 3.1 s |
| two busy leaders that are hidden from half the clients | 4.9 s | 1.6 s |
| `--rescues`: median, p99 | 0.64, 2.7 s | 0.71, 3.1 s, now with one plan in eight between distant sites |

In the simulator's performance model, with Harrowgate's producers on a rack, the unluckiest producer waited 21 ms for a handover,
41 ms for a killed leader, 691 ms for a frozen one and 668 ms for one that was cut off. On its model of virtual machines a leader
with 100 ms of delay was replaced in 1.3 s, one with a 200 ms fsync in 1.1 s, one with a tenth of its processor in 1.3 to 1.8 s, and
one at 300 Mbit/s under 60,000 appends a second in 1.4 s. These are simulated.

## What is left

- A leader at 2% loss, or on a link that only just carries the load, keeps its place. The p99 was up to three times the healthy one.
- The worst case at 150 ms adds up to 6.5 s. Most of it is two elections and the waits for a better log, which protect data.
- Clients and relays are not yet witnesses of commits.

[A later entry](far-apart-and-lossy.md) takes up the first two.
