# The second audit

This is the record of the second audit, of 2027-01-04. It is kept as it was written, so "open" means open then.
[third-audit.md](third-audit.md) has the promises, the third audit, and what became of the open findings.

**No entry was lost, doubled, reordered or read stale, at any door. Promise 5 held at the native and HTTP doors, with no
pause over 3.2 s. It was broken at the Kafka door, in two ways, and both are open** ([findings 2 and 9](#findings)).
A rehearsal did find Kafka records saved twice, which was fixed before these rounds (finding 1).

The rounds ran on 5afb62d, at which features were frozen, and on three later commits as fixes landed. No one commit had
every round, and what came after 7f0e8eb was in none.

The same reviewer followed the README and the runbook from a fresh clone, on one machine, before reading any code: the
tour, `init`, rights and refusals at each door, a dead machine, an upgrade, a lost majority and a restore. All worked as
written. The systemd unit was started, restarted, killed and stopped under systemd 252.

## The rounds

Five 8-core VMs held the replicas, two of 4 cores a relay each, three made the load, and one held an S3 archive. Their
network is tunnelled and their speed varies. The small rounds used five 1-core VMs and one relay. Each round had a new cluster.

Rounds 1 to 4, and the small ones, have the first audit's rates, schedules and seeds, and its native clients: 300
pipelining writers of 1,000 bytes in 500 streams, a quarter of them with timeouts of 2 ms to 1 s, three readers of
everything and 900 of one stream, beside linearizable reads, retries and fencing. To those were added 45 HTTP writers and
36 readers, 45 idempotent Kafka producers with every codec, bare produce requests, commits and 21 Kafka readers, and the
relays with faults of their own. Every run that was started after the freeze is listed.

| round | commit | offered a second | entries in the log | saved / refused / unknown calls | faults | longest pause: native, HTTP, Kafka | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1: single faults, `delete_old` | 5afb62d | 100,000 | 39.7 M | 34.0 M / 1.3 M / 4.4 M | 25 | 1.4, 2.5, 3.4 s | passed |
| 2: a random mix, archive | 5afb62d | 55,000 | 23.4 M | 20.6 M / 0.6 M / 2.1 M | 56 | 1.5, 2.1, 2.9 s | passed |
| 3: a machine replaced, then a mix | 8b3cacd | 70,000 | 31.3 M | 27.6 M / 1.1 M / 2.7 M | 41 | 1.8, 2.4, 3.1 s | passed |
| 4: power losses, archive, buffered | 7f0e8eb | 55,000 | 5.1 M | 4.6 M / 0.2 M / 0.4 M | 12 | 1.0, 1.1, 1.7 s | passed |
| 5: clients cut off too; TLS, archive, buffered | b141240 | 45,000 | 10.5 M | 9.3 M / 0.3 M / 0.9 M | 12 | 1.1, 2.1, **11.8 s** | **broke 5** |
| 6: overlapping faults; TLS | b141240 | 70,000 | 28.5 M | 25.6 M / 2.8 M / 2.0 M | 101 | 2.4, 2.3, **7.3 s** | **broke 5** |
| 7: overlapping faults | 7f0e8eb | 55,000 | 15.9 M | 14.2 M / 0.8 M / 1.3 M | 56 | 2.9, 3.1, 4.5 s | passed |
| small: overlapping faults | 5afb62d | 2,000 | 730,735 | 645,137 / 33,113 / 94,955 | 67 | 1.8, 2.4, 2.2 s | passed |
| the same, after later fixes | 8b3cacd | 2,000 | 778,469 | 689,370 / 24,737 / 100,176 | 48 | 1.4, 1.4, 1.9 s | passed |
| small: `strict_recovery`, buffered | 5afb62d | 1,000 | 99,538 | 88,472 / 7,164 / 16,878 | 7 | 0.8, 0.8, 1.3 s | passed |
| small: power loss, buffered | 5afb62d | 200 | 60,079 | 52,725 / 8,066 / 16,612 | 4 | 0.8, 0.7, 1.3 s | passed |

The rate is the native writers'. Kafka's producers added 1,350 a second in most rounds, 4,500 in round 5 and 13,500 in
round 6. On the large machines that is 154 million entries and 303 faults in about 30 minutes of faults, beside 96 faults of
the relays. With the small machines' 126 and the fleet's, the faults lasted about 42 minutes in all.

The faults were power loss (the leader, a follower, a majority, all five), kills, shutdowns, pauses, partitions (clean,
one-way, partial, and from the clients), loss, delay, slow and full disks, clocks moved by up to a year, a machine replaced
by an empty one, emptied directories, old disks (copied back, and written over in place), damaged files, handovers and
changes of membership. Only those that happened are counted: one is skipped when its machine already has one, or when it
would lose a third disk. The lengths of kills and pauses are drawn afresh in each run.

A machine counts toward promise 5 from the launch of its process, or if its disk was lost or damaged, from when it
reports itself whole. One that is slow, lossy or full does not count, nor with TLS one whose clock is a year behind. The
Kafka producers have the settings and the dialer that [kafka.md](../../docs/kafka.md) gives. A steady HTTP writer tries the next
replica after a second, so two silent ones cost it 2 s.

### At scale

**All 200 clusters passed,** on b141240. Their 1,000 replicas were spread over 100 VMs of one core, ten to each, with
buffered writes. For 200 s each cluster had one client of every kind, at all three doors. That is a light load, of about
20 saved appends a second for each cluster. It was made lighter before the run, because a rehearsal that passed had left
the machines 90% busy.

| | |
| --- | --- |
| faults | Power loss of 20 machines, four times, two of them at once, and of all 100. A partition of 40 from 60. Groups of 20 and 40 cut off from everyone. |
| how they fell | On one to five replicas of a cluster: 1,262 times in all. |
| calls | 789,035 saved, 122,698 refused, 87,267 unknown, and 17.2 M entries read |
| longest pause: native, HTTP, Kafka | 2.5, 2.5, 3.2 s |

The layout is tested for 1,000 machines, but nothing has run on more than 100.

## Can it see the worst bug?

A build of 5afb62d with both syncs removed by `go build -overlay`, and `direct_io = false`, lost power on all five at under
1,000 appends a second. The checker found **8,294 lost entries**, and broke nine other rules.

That power loss drops unsynced buffered writes. The first audit found that it drops an unsynced direct write only where
the block had never been written before, and the log now reuses its files. So **it says little about syncs under
`direct_io`,** and the real build was run with buffered writes too, in the rounds marked so and in the fleet.

## Findings

These come from the rounds above, and from rehearsals in the two hours before them.

1. **A jump of the leader's clock made Kafka producers save records twice.** Their state expired by the wall clock, so
   a year's jump forgot all of them, and five records that were in doubt from an election were sent again as new (5bcf833).
   Fixed in f0682a5: the log ages by a clock of its own. The round now also moves the leader's clock by a year, both ways.
2. **A Kafka producer that cannot reach the leader waits for it, though it reaches four replicas. Open.** Native and HTTP
   clients go round such a leader, so nobody deposes it. A producer can ask to be passed on, by a client ID that ends in
   `.roaming`. One that does not breaks promise 5, for as long as the fault lasts. Round 5 had 30 such producers, and
   30 pauses over 5 s.
3. **With timeouts alone, franz-go could wait out a silent leader,** for 6.2 s of a 6 s fault. No replica can prevent it.
   kafka.md now gives a dialer that does, so promise 5 holds for that code, and not for franz-go as it comes.
4. **A relay that is rebuilding under load runs 1 to 3 s behind,** and is as slow to answer writes. An HTTP writer that
   gave a second to each of two such relays and two silent replicas took 5.03 s. It had not asked the majority, so the test
   was changed, with a second review: that writer now goes round the replicas only.
5. **100,000 appends a second is still at the limit of these VMs.** Before round 1's first fault the median wait was
   65 ms and the p99 6.7 s. A rehearsal had 61 ms and 0.9 s. In the first seconds of round 3, at 70,000, the p99 was 6.2 s.
6. Ten idle replicas use 25 to 45% of a 1-core VM, counting the tunnel that carries their heartbeats.
7. With security, a clock that is more than a day behind a certificate's making can open no connection. Now documented.
8. Nothing tested that a directory from a newer version is refused. It is, and now there is a test.
9. **When the leader changes again and again, single Kafka producers can pause for over 5 s. Open.** Round 6 had nine such
   pauses, of up to 7.3 s, and one of those producers roamed. The four longest came within 47 s, in which there were nine
   elections. Native and HTTP writers were served meanwhile. The cause was not found: it may be the client, its dialer or
   the door. A rehearsal of that round had passed, with 4.2 s, and the round was not run again. Round 7 has the same
   kind of faults with less load and no TLS, so its pass does not answer this.

The developers have since changed the door for findings 2 and 9, and `.roaming` is gone
([journal](../decisions/kafka/kafka-stand-in.md)). That came after these rounds.

What became of the [first audit's](first-audit.md#findings):

| finding | now |
| --- | --- |
| 1. Single writers starved under overload | Not seen again. |
| 2, 5. Elections and challenges with no fault | Not counted again. |
| 3. A follower behind the cache needs snapshot after snapshot | Relays still did in a rehearsal of round 1. |
| 4. An append saved without its index | It has a rule now, and was not seen again. |
| 6. `Status` with no members | Mended then. The recorder allows for it, so it would not show. |
| 7. A clock that is far off cannot use S3 | Unchanged. |
| A leader on a poor link is replaced late | The longest pause with a delayed leader was 3.4 s, for a Kafka producer, and 4.4 s in a rehearsal. |
