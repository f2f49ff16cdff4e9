# The third audit

This is the record as it was written, before the write path and leadership were replaced. [The audit](audit-passes.md) has the latest.

The simulator cannot see sockets, threads, kernels or disks. This audit covers them. It was made as an independent
review, from the design, these documents, the help text and the public client, by someone who wrote none of the log. Its
program, `assay/`, records what clients send and get back while machines fail, and holds that record to each promise.

This page has the third audit, of 2027-01-04. The [first](first-audit.md) came before the work on speed. The
[second](second-audit.md) had a fleet of 100 machines, and found promise 5 broken at the Kafka door.

**No entry was lost, doubled, reordered or read stale, at any door. Nine rounds passed, with no pause over 2.7 s for native
and HTTP writers, or 4.1 s for Kafka's. A tenth failed, because the audit's own archive had not started and the disks filled.
Repeated with an archive, it failed promise 5: one Kafka producer paused for 5.1 s. That is open** ([findings 1 and 5](#findings)).

The rounds ran on 0e87552, at which the code was frozen, and on 1e61488, which changes one constant of the log: when uploads
are put off. What came later was in none.

## What is promised, and the evidence

"Held" means in every [round](#the-rounds) of the third audit, at every door that has the feature. A rule in quotes is one
of `assay/check`.

| | promise | how it was checked | result |
| --- | --- | --- | --- |
| 1 | A saved append survives whatever leaves a majority of disks intact. | Readers find it at its receipt's index and offset, and no later append or read puts another there: "lost entry". | held |
| 2 | All readers see prefixes of one order. | Every entry read from any replica or relay goes into one table: "two orders". Its bytes are compared: "corrupt entry". | held |
| 3 | A linearizable read reflects every append acknowledged before it. So do `End` and Kafka's latest offset. | "stale read", at every replica and relay, cut off or not. | held |
| 4 | With no majority an append is refused or unknown. A retry appears at most once. | "duplicate", with numbers repeated from new clients, at once and long after, and with idempotent Kafka producers. | held |
| 5 | Appends resume once a majority has been connected for 5 s. | "pause over 5 s", for each steady writer, against the faults' own times. | **broken once at the Kafka door** (finding 5); otherwise held, while a majority had room on disk |
| | So they do for a client that is cut off from the leader alone, and a Kafka producer needs no setting for that. | The same rule. The leader was cut from all load machines, from one, and in each direction alone. Producers shared a client ID in round 1, and had their own in round 3. | held |
| 6 | An old or empty disk catches up before it votes or answers. So does a relay, after every start. | Its first answers hold all that was acknowledged before it started: "answer before catching up". | held for answers; a vote shows only through 1 and 2 |
| | A refused call puts nothing in the log. Every failure is refused or unknown, not both. HTTP's statuses and Kafka's error codes mean what their pages say. | "refused append appears", for single requests with short timeouts too. The recorder checks each error. | held |
| | An append's entries are saved side by side, or not at all. | "partly saved append" | held |
| | A condition fences off a second writer. | Twelve writers at two doors race for one stream: "condition ignored". | held |
| | Indexes and offsets are dense, nothing is invented, and an entry has the same offset at every door. | "offsets not dense", "entry that nobody sent" | held |
| | A client's saved appends are in the order submitted. | "append out of order", which also holds them to real time. | held |
| | A read has no gap or repeat, even when it moves to another replica, by `Last-Event-ID` or by Kafka's steering. | "read with a gap or repeat", from memory, disks and the archive. | held |
| | A named ID is remembered. A retired ID and a number that skips ahead are refused. | Its last number is asked for after each restart; "skipped number or retired ID accepted". | held |
| | By default the log remembers what a client might still ask. | "saved without its index" | held |
| | A part of an HTTP answer never looks like the whole. | The recorder parses each. | held |
| | A Kafka group's committed offset is kept. `OFFSET_OUT_OF_RANGE` is never said for lag. An active producer is not forgotten. | Commits are asked for again, at once and long after. The recorder fails on either of the others. | held |
| | A replica comes back by itself from its own disk, damage, an empty directory, a copy or a witnessed rollback. | Each was done. At the end every member and relay must serve the log's last entries. | held, and none crashed; but see finding 1 |
| | A full disk costs only time. Members can be replaced under load. | Each was done, under the rules above. | held |
| | What is not archived is not dropped: full disks refuse appends instead. | By accident, in round 6. | held |
| | All of this holds with TLS, logins and certificates between peers. | Rounds 1, 2 and 4. | held |
| | Only an unconfirmed resumption on a rolled-back disk may lose entries, and never under `strict_recovery`. | The checker excuses no loss. | no loss, but see finding 4 |

Promised, and **not checked** on these machines. These have their authors' tests, most of them on real processes:

- Rights, strangers, reloaded files and the limits on connections. The rounds ran as one user with every right.
- Kafka clients other than franz-go, rebalances of groups, topics of several partitions, and administration.
- The command line's exit codes. That no append fails during a handover. Reads from a time or an offset, other than Kafka's.
- The limits of 1 MiB, 8 MiB, a million streams and a million client IDs. The expiry of idle IDs.
- That a foreign directory is refused, that three lost disks stop the cluster, `force-restart` and `restore`.
- That queues, memory and start-up time are bounded. A failed sync, an unreadable block, a damaged archive.
- That a reader is sent away from a replica with a gap. Readers' entries are checked, and their lag is not.
- Harrowgate's full load under faults. The highest rate here is about half of it, with a third of its consumers.
- Done in the [second audit](second-audit.md) and not since: the fleet, a machine replaced by an empty one, a member removed and
  then added, and following the README, the runbook and the systemd unit by hand.

## The rounds

Rounds 1 and 2 repeat the two that the second audit failed, with their rates, schedules and sizes of machine: five 8-core VMs
for the replicas, two of 4 cores for a relay each, and three for the load. They have 300 pipelining native writers of 1,000 bytes
in 500 streams, a quarter of them with timeouts of 2 ms to 1 s, 45 HTTP writers, 45 idempotent Kafka producers with every codec,
and about 1,000 readers, beside linearizable reads, retries and fencing. Rounds 3 to 8 have five 4-core replicas, no relay and
two thirds of those clients. In round 3 their machines were 83 to 93% busy. The small rounds have five 1-core VMs and a relay.
The network is tunnelled, and the machines' speed varies. Each round had a new cluster. Every run that was started is listed.

| round | commit | offered a second, native + Kafka | entries in the log | saved / refused / unknown calls | faults | longest pause: native, HTTP, Kafka | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1: clients cut off too; TLS, archive, buffered | 0e87552 | 45,000 + 4,500 | 10.6 M | 9.4 M / 0.2 M / 0.9 M | 13 | 1.0, 2.1, 2.6 s | passed |
| 2: overlapping faults; TLS | 0e87552 | 70,000 + 13,500 | 29.2 M | 26.0 M / 2.0 M / 2.4 M | 72 | 2.6, 2.0, 4.1 s | passed |
| 3: the leader struck 39 times in 100 s, then cut off in seven ways | 0e87552 | 45,000 + 4,500 | 13.1 M | 11.6 M / 0.2 M / 1.1 M | 55 | 1.1, 2.0, 2.3 s | passed |
| 4: overlapping faults; TLS | 0e87552 | 35,000 + 6,750 | 9.0 M | 8.2 M / 0.8 M / 0.6 M | 62 | 2.1, 2.1, 3.1 s | passed |
| 5: power losses; archive, buffered | 0e87552 | 35,000 + 1,350 | 3.3 M | 3.0 M / 0.1 M / 0.3 M | 12 | 0.8, 0.8, 1.0 s | passed |
| 6: a random mix; archive, which was down | 1e61488 | 32,000 + 1,350 | 6.8 M | 6.0 M / 6.8 M / 0.9 M | 48 | **60, 30, 30 s** | **failed**: finding 1 |
| 7: as round 5 | 1e61488 | 35,000 + 1,350 | 3.3 M | 3.0 M / 0.1 M / 0.3 M | 12 | 0.7, 0.6, 1.0 s | passed |
| the start of round 6 again | 1e61488 | | | | | | stopped after 45 s, unchecked, for lack of machine time |
| 8: round 6 again, with its rates, plan and seed; archive | 1e61488 | 32,000 + 1,350 | 12.8 M | 11.1 M / 0.9 M / 1.3 M | 51 | 4.2, 4.0, **5.1 s** | **failed**: finding 5 |
| small: overlapping faults | 0e87552 | 2,000 + 300 | 729,439 | 638,931 / 32,588 / 102,096 | 70 | 1.7, 1.7, 2.3 s | passed |
| small: `strict_recovery`, buffered | 0e87552 | 1,000 + 150 | 98,831 | 87,752 / 7,238 / 17,759 | 7 | 0.7, 0.7, 1.2 s | passed |
| small: one holder left; buffered | 0e87552 | 500 + 150 | 133,932 | 120,243 / 15,487 / 34,747 | 36 | 1.7, 1.7, 2.2 s | passed |

The nine that passed have 69.6 million entries and 339 faults in 22 minutes of faults, 16 of them on the larger machines, beside 33
faults of the relays. Rounds 6 and 8 add 6 minutes each.

The faults were power loss (the leader, a majority, all five), kills, shutdowns, pauses, partitions (clean, one-way, partial, and
from the clients), loss, delay, full disks, clocks moved by up to a year, emptied directories, old disks (copied back, and written
over in place), damaged files, handovers and replaced members. Only rounds 6 and 8 had slow disks. Only faults that happened are counted:
one is skipped when its machine already has one, or when it would lose a third disk. Their lengths are drawn afresh in each run,
and in the rounds of overlapping faults so are their kinds.

A machine counts toward promise 5 from the launch of its process, or if its disk was lost or damaged, from when it
reports itself whole. One that is slow, lossy, filled on purpose or cut off from clients does not count, nor with TLS one whose
clock is a year behind. The Kafka producers have the settings and the dialer that [kafka.md](../../docs/kafka.md) gives. A steady HTTP writer
tries the next replica after a second, so two silent ones cost it 2 s.

## Can it see the worst bug?

A build of 0e87552 with both syncs removed by `go build -overlay`, and `direct_io = false`, lost power on all five at under
1,000 appends a second. The checker found **7,855 lost entries**, and broke nine other rules. The relay, which had outlived
the loss, stopped on an assertion each time that it met the second history.

That power loss drops unsynced buffered writes. The first audit found that it drops an unsynced direct write only where
the block had never been written before, and the log now reuses its files. So **it says little about syncs under
`direct_io`,** and the real build was run with buffered writes too, in the rounds marked so.

`go test ./assay/check` doctors a history for each rule, and requires that rule alone to break.

## Findings

1. **Round 6 failed, by a fault of the audit's.** Its S3 store found its port still taken, and never started. The replicas said
   so, dropped nothing, filled their disks in about three minutes, and then refused appends, as they should. The checker was not told
   of the full disks, and so found 188 pauses over 5 s. Two replicas had no room to finish catching up, and could not serve the
   log's end. No other rule broke, through 16 power losses. Round 8 is the same round with a working store.
2. **A Kafka producer that cannot reach the leader now goes round it.** That was the second audit's
   [finding 2](second-audit.md#findings). Its round went from a pause of 11.8 s to 2.6 s. In round 3 a leader that clients could not
   reach stayed in office for all 9 s, three times, and no producer paused for over 2.3 s.
3. **The second audit's finding 9 was not seen again, which does not show that it is gone.** Its round went from 7.3 s to 4.1 s,
   but had 72 faults where it had 101. In part that is because a jump of a machine's clock could end its faults early. Round 4
   has that mended, on smaller machines. Round 2's three longest pauses, all over 3.6 s, were Kafka producers', so the margin is thin.
   The README lists overload as a known cause.
4. **A rollback that nobody witnesses was still not staged.** Six times, entries were saved on three replicas alone. One was
   then rolled back, the leader stayed down, and the last holder came back with the two that lacked them. It won each time, and nothing
   was lost. But each rollback was noticed, though the holder had been cut off from that replica. So the wait for a better log,
   where nothing is noticed, rests on the simulator.
5. **Round 8 broke promise 5: one Kafka producer had nothing saved for 5.11 s. Open.** About 4 s after all five had lost power and started
   again, a one-way partition left the leader with two followers, one of which was still over 150 MB behind. The leader gave up its term
   1.4 s into the partition, was elected again at 2.4 s, and only then sent that follower the state. No writer had anything saved for 3.5 s.
   Native and HTTP writers were all served within 4.2 s. Why this producer took longer was not established; its next success took another
   1.2 s, which fits the README's known bug. No other rule broke, through 16 power losses. 217 segments were archived, no replica
   crashed, and all five served the log's end. The round was run once, and nothing has been changed for it.
