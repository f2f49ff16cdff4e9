# What the fourth audit found, and how

2027-01-04

The write path, leadership and recovery had just been replaced. [The verdicts](#the-rounds) are below. This is how the
two bugs were found. Neither broke a rule of the checker: one came from the replicas' warnings, and one from a table of waits by second.

## Writers that stayed on a slow follower

With one follower delayed by 100 ms, 6 of 162 Go writers stayed on it for 5.3 s. They saved about 10 appends a second of 150, so their
waits grew to 5.4 s. The rule for promise 5 cannot see that, since a trickle is no pause.

They left together after about 5 s, which is `toleranceHalfLife`. So the first guess was that a comparison had come too early, and that the
tolerance should fade faster. That was only the symptom. The performance model showed the same tail with 200 producers of 150 a
second and three relays (`--profile vms`). A trace of each comparison there showed that the stuck clients had only the leader to compare with.

They were avoiding every other node. A client that stalls leaves each node in turn, and avoids each for 30 to 60 s. On the real
machines, all replicas had lost power 25 s before. A slow client also keeps off the leader, so it had nowhere to go.

| option | verdict |
| --- | --- |
| let the tolerance fade faster | Not built. The client would ask more often, and still find nobody. |
| go to the leader when all others are avoided | Not built. After an outage that could be most clients, and the leader's link is what the rule protects. |
| **stop avoiding the nodes that were left longest ago, until there are enough to compare with** | Chosen. The client still moves only if one reports that it is much faster. |

| worst wait in the model, seeds 3 to 6 | | | | |
| --- | --- | --- | --- | --- |
| before | 3.11 s | 2.58 s | 3.45 s | 4.04 s |
| after | 0.54 s | 0.35 s | 0.38 s | 0.38 s |

The scenario `slow-proxy` had missed it because its clients had seen no outage. `slow-proxy-after-an-outage` failed 4 of 12 seeds
before the change, the default seed among them, and none after.

## Damage on a sound disk

Twice in three minutes a replica logged "segment N is damaged at or after byte 0", just after it had installed a snapshot. Nothing had been
damaged. By reading: a read of the gap fails as a read of damage does, and the result was compared with the gaps as they were when
it came back. If the gap had been filled meanwhile, the whole segment was listed as missing again, and the alert for a failing disk
would fire. The result is now also compared with the gaps as they were when the read began. A unit test stages that order of events.

## A crash that was not one

Twice a paused node ended with SIGHUP, at the moment when the command that had started the round in the background returned. A stopped
`sleep`, started in the same way, ended in the same way.

## The rounds

The rounds on separate machines had five 4-core VMs for the replicas, three for a relay each, and two 8-core VMs for the load. Their network is
tunnelled, and their speed varies. The load was about 34,000 appends of 1,000 bytes a second. It came from 216 pipelining Go writers, a quarter
of them with short timeouts, 30 idempotent Kafka producers with every codec, and about 30 HTTP writers, with over 400 readers.
The other rounds ran the same eight nodes in network namespaces on one busy 32-core VM, at about 6,000 a second. Every run that was started is listed.

| round | machines | commit | entries in the log | saved / refused / unknown calls | faults | longest pause: native, HTTP, Kafka | checker's verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1: a script of faults | one | 0674cfd | 1.05 M | 0.92 M / 68,000 / 80,000 | 37 | 1.0, 2.1, 1.3 s | passed; finding 4 |
| 2: overlapping faults | one | 0674cfd | 1.34 M | 1.18 M / 96,000 / 98,000 | 69 | 0.9, 1.0, 1.8 s | passed |
| 3: power losses and slow machines | ten | 0674cfd | 7.37 M | 6.43 M / 175,000 / 599,000 | 42 | 1.8, 2.0, 2.5 s | passed; findings 2 and 3 |
| 4: the script, then overlapping faults | ten | 0674cfd | 9.01 M | 7.86 M / 223,000 / 729,000 | 73 | 1.1, 2.0, 2.1 s | passed; finding 2 |
| 5: overlapping faults | one | 131ad57 | 1.04 M | 0.91 M / 61,000 / 77,000 | 103 | 0.9, 1.2, 1.9 s | passed |
| **6: as round 3** | ten | **3a41c0c** | 7.48 M | 6.58 M / 184,000 / 567,000 | 42 | 1.9, 2.0, 2.3 s | passed; finding 2 |
| **7: as round 4** | ten | **3a41c0c** | 9.15 M | 8.15 M / 298,000 / 613,000 | 77 | 1.1, 2.0, 2.4 s | passed |

Rounds 6 and 7 came after the last fixes. Round 6's record was checked twice, first by mistake without its list of faults, and passed both times.
In round 7 all writers once waited for up to 7.8 s, with no majority: two replicas were cut off while a third was being rebuilt.

The faults were kills, shutdowns, pauses, a starved processor, emptied directories (two at once, too), an old copy of a directory, handovers, and
partitions: clean, one-way, partial, and from only the clients or the relays. Power was cut to the leader, to one relay, to all relays, and four times
to all five replicas, once with two staying down. The slow machines were a follower, a relay and the leader, each at 150 Mbit/s and with 100 ms of delay,
and a leader with 5% loss or a disk of 10 MiB/s.

Only faults that happened are counted, and most of them once for each node that they struck. Round 2 was also to slow the network nine times, which that machine's kernel
could not do. In rounds 1 and 5 the audit's own shell ended one paused node, which was started again.

A pause counts only while some three replicas were up, whole and connected. One relay was always sound, except when all lost power. The Kafka
producers have the settings that [kafka.md](../../docs/kafka.md) gives. A steady HTTP writer tries the next replica after a second, so two silent ones cost it 2 s.

### Rollback trials

Each ran on one machine, the last six on a 4-core VM each, at 10,000 appends a second, with Go clients and an earlier review's recorder. Replicas 3 and 4 are killed. Replicas 1, 2 and 5
acknowledge for half a second, and are killed. The disk image of 2 is rolled back. Then 2, 3, 4 and 5 start, and the link of 5, now the only holder, is capped
for 6 s. That review saw entries lost in four of four such trials at a6f969f.

| commit | holder's link | entries lost | pause after the restart |
| --- | --- | --- | --- |
| 0674cfd | 50 Mbit/s | 0 | under 5 s |
| 131ad57 | 50 Mbit/s | 0 | **6.0 s, for 9 of 50 writers** |
| 131ad57 | 20 Mbit/s, twice | 0 | **6.4 s, for all** |
| 131ad57 | 5 Mbit/s | 0 | **6.7 s, for all** |
| 131ad57 | 50 Mbit/s, `strict_recovery` | 0 | it waited for replica 1, as it should |
| 3a41c0c | 50 Mbit/s, twice | 0 | under 5 s; **5.4 s, for one writer** |
| 3a41c0c | 20 Mbit/s, twice, and 5 Mbit/s | 0 | **6.2 to 6.4 s, for all** |
| 3a41c0c | 50 Mbit/s, `strict_recovery` | 0 | it waited for replica 1 |

## Can the check fail?

Round 1's record was altered in nine ways, one at a time: a lost entry, a duplicate, a refused append in the log, two winners of one sequence number,
a wrong Kafka offset, another order at a relay, a gap in a read, a stale read and a long pause. The checker rejected each, by the right rule.
`go test ./assay/check` does the same for every rule with a small history.

A build of 3a41c0c with both syncs removed lost power on all five replicas, and failed: "pause over 5 s", and no replica served the log's end.
The replicas knew of a commit that none of them held, and never resumed. So that power loss does drop unsynced writes, but this run did not show
the rule "lost entry" catching them.

## Findings

1. **Promise 5 is missed when the only holder of the last entries has a slow link. Open, though the design requires a wait.** The others wait for those entries, so nothing is lost.
   But the three intact replicas were connected, and the promise names no least bandwidth. The link was capped below the load of 80 Mbit/s, and the
   pauses ended only at about the time that the cap was lifted.
   A later look: the others lack entries that they know to be committed, so they must wait "however slow that source is". The pause is the
   grace period and the time to send 5 MB to three followers at once. That passed at 50 Mbit/s and took 6.4 s at 20, one trial each. It could be
   shorter: the holder could send one copy for the others to pass on, or the state first. Neither is built.
2. **A leader that loses packets slows everyone for as long as it lasts. Fixed** since, and [measured](../measurements/measurements-before-bundles.md#slow-leaders-and-overload-on-real-machines) only by the author of the fix. With 5% loss it kept its place, and the p99 was about 200 ms for all 7 s,
   from 20 to 30, in rounds 3 and 6. The other slow machines had cost Go writers up to 3.5 s in rounds 3 and 4. In rounds 6 and 7 they cost no writer over 1.8 s.
   Readers of everything were up to 2.0 s behind, most often for a moment just as a slow or cut-off node recovered. That was not explained.
3. **Writers stayed on a slow follower for over 5 s if they had lately seen an outage. Fixed** in 131ad57. They were avoiding every other node.
   In round 3 their waits grew to 5.4 s. With the same fault in round 6, no Go writer waited over 0.2 s.
4. **A replica reported damage on a sound disk,** twice in round 1, just after a snapshot. That raises the alert for a failing disk. **Fixed** in 0803409, and not seen since.

The causes of the last two are above. The third audit's Kafka pause of 5.1 s was not seen, but its round was not repeated.
