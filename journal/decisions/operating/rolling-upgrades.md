# Rolling upgrades

**Current.** One number, the format, is recorded in the log and raised only by `tideline upgrade finalize`. A release writes two formats, so it joins the cluster of the one before and can be taken back.
The target of no pause over 150 ms is missed: see [the pause](#the-pause).

## The problem

An independent trial as a Kafka shop named this as what would stop nearly every production user. Each upgrade had stopped the cluster, needed a new build of every Go client, and could not be undone.
It also started the new program on one replica of three. That converted its directory, found no peer that spoke its protocol, and could then run neither release. Both called themselves 0.1.0.

There were five versions (messages, frames, directory, state, seed), and a codec that always wrote the newest.

## What was chosen, and what was not

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How many numbers? | One, for the state, the directory, commands and peers' messages. | One for each feature, as in Kafka. It would allow finalizing features apart, which nobody has asked for, and the simulator would have to draw their combinations. |
| What does a codec write if nobody tells it? | Format 7, for good. | The newest, as it did. Over 40 places encode rows, commands and small objects without a version. A gated field in a shared type, such as `Member`, would have reached all of them and every client. Now a mistake drops the new field, which its author's first test shows, where it would have broken an old node in production. |
| How do peers agree? | Each envelope states its format, for one byte. | A version for each connection. Finalizing would have to reconnect four lanes to every peer, and the simulator has no handshake, so it would not have seen any of it. |
| Who decides to finalize? | The leader, from each member's peer status, and from the oldest release in each subtree of relays, which visits carry up. The request has a ticket, since a late copy cannot be undone. | The command alone, by asking every node. With security it does not ask relays. It still asks first, since its answers are fresher. |
| What of a silent node? | A member or an enrolled relay holds it up. A gateway does not: the log has no record of it, and it has nothing to lose. | A majority is enough. An operator who had taken one replica back would then lose the way back on all. |
| A node goes back just as the leader decides | It stops at the command, or ignores the new envelopes, and says why. | A first round in which each node promises on disk not to go back. That only moves the refusal to its start. |
| Where does a new cluster get its format? | From its first leader's first frame. | From `found`, by way of the manifest. That was built first. But a directory that is founded by mistake with the new release, and then rebuilt, would have finalized the cluster once it led. From the founders' state: a replay from the log's start would not know it. |
| How does a gateway learn it? | From the envelopes of an admitted node. So does an empty replica, which must, or the next release would ignore it. | At first every envelope in too old a format was dropped. A gateway that went back in the next upgrade would have begun in that format, and never been answered. Now only an admitted sender's are. |

**Rows cannot gain fields.** They lie encoded in memory and in files whose hashes replicas compare, and the snapshot copies them as they are. To gate a field there, each snapshot before finalizing
would have to encode every row again, and each file would need a version. A new table does the same job, so that was left until a change needs it.

## The step from 122d1224

It needs one last stop, since that release knows nothing of this. A node whose manifest is older than the oldest format that it writes opens only its port for peers, and asks the voters which release they run.
It converts once a majority have left the old format, or one that has left it has a leader. Its doors stay closed, so that clients of the old cluster are refused at once and do not hang.
The cluster then has format 7 and is finalized like any other. To go straight to 8 would let one long-dead replica finalize a cluster by coming back.

**Go clients of 122d1224 are not served.** The check of formats, run on that release's source, found changes in the coding of reads, entries, ends, results, tickets, the status, the catalog and six kinds of write.
Every door, and the fan-out's shared messages, would need a version for each connection. Some meanings have changed too: a move of a cursor needs a selection, and indexes leap at a rescue.
So the promise begins with version 10.

## Finding a change that has no gate

| option | why |
| --- | --- |
| Frozen bytes, decoded and encoded again | Misses two numbers that are swapped, a new flag, and each branch that the sample does not take. |
| Samples filled by reflection | Reaches no unexported type, which is most of the state. |
| **Comparing the source** (`internal/check/formats`) | Covers 485 functions, 132 tagged types and 341 constants in 1 s. It also reports a rewrite that changes no bytes, which must then be passed by name. |

Run on the 129 commits and one morning's work since 122d1224, it made 89 findings. Among them were the new flags of `Result` and `TxnRider`, the high bit of a staged forecast, and both new actions of transactions.
It cannot see a change of meaning under the same bytes. That is left to the simulator and to the real roll.

## The simulator

The old release is the same code, held to the older format. After each round it checks the envelopes, at each start the directory, and at each commit the commands.
One drawn plan in five has it, and the scenario `rolling-upgrade` meets each refusal. All ten planted bugs are caught within two seeds. One, a relay that speaks only for itself, at first survived:
the scenario asked while the leader still remembered the old relay's own visit. So did a leader that finalizes by itself, until the scenario changed leaders while only a relay was old.

About 1,100 such plans had three failures, with two causes:

- The first leader of a cluster that had yet to commit anything was upgraded, and began the log in format 8 beside old founders. It now takes the newest that they all know.
- A member was added in the round that finalized. A change of members has a frame of its own, which went first, so the log had a member that the leader had never asked. It now waits.

## The pause

`BenchmarkRoll` in test/previous takes five replicas with 2 ms syncs forward, back and forward, and finalizes: 15 restarts, three of them a leader's, under an audited load from the old program's clients.
It first ran on three cores of a machine with a load average over 100, at 3,000 appends a second. Each run passed its audit.

| run | the roll took | append p99 | worst append |
| --- | --- | --- | --- |
| 1 | 8.0 s | 75 ms | 158 ms |
| 2 | 6.8 s | 80 ms | 168 ms |
| 3 | 8.9 s | 178 ms | 369 ms |

Those miss the target, and say little, since five replicas and their clients shared the three cores.
With Harrowgate, its default, one run of `8e720e67` on a quiet 32-core EPYC VM took 9.6 s to roll. The minute's p99 was 63 ms, and **the worst append took 313.** Which restart caused that was not traced.

## The real roll

A checkout may have no history, so the release before is kept as its packed source, 2 MB, which the test builds. To fetch the commit instead would fail, or skip, wherever the repository was exported.
With a field of the state left ungated, that test failed at the first restart.

## What is left

- A node that answers an inquiry, and is taken back within the next 50 ms, can leave the one that asked converted alone. That one then waits for the rest of the upgrade.
- So can a node that answers and then fails to start. [An independent test](../../reviews/rolling-upgrades-under-test.md) showed that, and found that rescues took no notice of releases.
