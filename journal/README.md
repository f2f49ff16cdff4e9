# The journal

One file for each key decision: the problem, every option with its numbers, and the wrong guesses. Files are not rewritten when the code moves on, so
paths and figures are those of their day. [docs/](../docs) describes the present.

## Read these first

| decision | result |
| --- | --- |
| [Positions as indexes](decisions/consensus/positions-as-indexes.md) | The leader chooses each frame's byte position, and that is the Raft index, so every replica and the archive hold the same bytes at the same places. |
| [The recovery protocol](decisions/recovery/recovery-protocol.md) | A disk may have forgotten what it promised, so a replica counts only once its present run has been admitted through the log. |
| [Strict by default](decisions/recovery/strict-by-default.md) | When reboots leave no majority that can prove that it is current, the cluster waits and does not bet. |
| [A resume beside a damaged write](bugs/consensus/N62-a-resume-beside-a-damaged-write.md) | One write on three of five disks cannot survive damage and a `resume`, so an acknowledgement needs a second write that follows the frame's. |
| [One-sync commits](decisions/writes/one-sync-commits.md) | A frame commits once every voter has written it, or a majority has followed that with one small write, so seals leave an append's path. |
| [The memory mark](decisions/recovery/memory-mark.md) | A record on tmpfs proves that a machine has not rebooted, so a process that merely restarts counts at once. |
| [Bundles](decisions/writes/bundles.md) | Appends are queued, decided and answered in bundles, so that the serial stage does little for each. |
| [Ordering by reference](decisions/writes/ordering-by-reference.md) | The node that takes an append copies its bytes to the others, and the leader sends only the order, so its link is not the limit. |
| [The fan-out stage](decisions/reads/fanout-stage.md) | Live readers are served beside the thread that stores frames, and each rests 8 ms between messages, since cost follows messages. |
| [The relay tree](decisions/reads/relay-tree.md) | Relays form a tree that no node knows whole, so no node sends more as the cluster grows. |
| [Teams of relays](decisions/reads/teams.md) | A source sends each frame once, and its children pass it to each other. |
| [Cold rows](decisions/state/cold-rows.md) | Quiet streams' rows go to sorted files that every replica builds alike, so memory does not grow with the number of streams. |
| [Late calls are judged by order](decisions/writes/late-calls-are-judged-by-order.md) | A door names a frame that must have come before a change, and no clock decides whether that is late. |
| [Tickets](decisions/writes/tickets.md) | A change other than an append first gets a ticket from the leader, so that a late copy of it does no harm. |
| [The simulator's design](decisions/testing/simulator-design.md) | A seed draws a plan that can be read and shrunk, and the checker believes only the disks. |

## The rest

[decisions/](decisions) and [bugs/](bugs) have a folder for each area.

| area | | |
| --- | --- | --- |
| Consensus, leadership and members | [decisions](decisions/consensus) | [bugs](bugs/consensus) |
| Restarts and rollbacks | [decisions](decisions/recovery) | [bugs](bugs/recovery) |
| The write path | [decisions](decisions/writes) | [bugs](bugs/writes) |
| Overload and slow machines | [the policy](decisions/writes/one-policy-for-overload.md) | [bugs](bugs/overload) |
| Reading and relays | [decisions](decisions/reads) | [bugs](bugs/reads) |
| Disks and formats | [decisions](decisions/storage) | [bugs](bugs/storage) |
| The state's tables | [decisions](decisions/state) | |
| Retention, compaction and erasure | [decisions](decisions/removal) | [bugs](bugs/removal) |
| The archive and restores | [decisions](decisions/archive) | [bugs](bugs/archive) |
| Kafka's protocol | [decisions](decisions/kafka) | [bugs](bugs/kafka), and those of [transactions](bugs/transactions) |
| The Go client and HTTP | [decisions](decisions/clients) | |
| Security | [decisions](decisions/security) | [bugs](bugs/security) |
| Operating | [decisions](decisions/operating) | [bugs](bugs/operating) |
| The simulator, tests and benchmarks | [decisions](decisions/testing) | [bugs](bugs/testing) |

[measurements/](measurements) has runs and their figures. [reviews/](reviews) has independent tests and audits, the [tests that were changed](reviews/changed-tests.md),
and [what was seen once](reviews/sightings.md).

A bug's name starts with a letter and a number: **L** a loss, **W** a wrong answer, **S** security, **H** a halt or a pause, **K** a fault that the project had admitted in passing,
**B** a contradiction between documents, and **C** an unsafe default. Those that start with `12-` are the findings of an early review. One that starts with words and a number, such as `kafka-1`,
was found by an independent test of that part.

Begin a new file with its title, and then a line such as `**Current.** The result, in one sentence.` The other statuses are **Open**, **Undone** and **Superseded** by a named file.
