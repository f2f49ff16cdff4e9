# The simulator's record up to c9658bc

This was part of the manual. It has what the simulator found, the large sweeps and their failures, and the terms on which its checks excuse a loss.

## What is checked

- **The disks.** The *ledger* reads every frame off the wire and the disks. When a frame commits, and again when an
  append is acknowledged, it must be synced, byte for byte, on a majority. Every later write or removal that touches it
  is checked too, until the log has archived it (the archive's bytes are then compared) or deleted it by the rule.
- **The protocol.** One leader a term, one frame at a committed position, dense sequence numbers. Only a Proven replica
  answers readers, an intact disk is never taken for lost, and no replica panics or exits without a cause.
- **Conduct.** Each envelope is judged as it leaves, against the rules that the protocol's safety argument uses: one vote
  a term, and only for a log as good; a mandate for each leader; a grace period before an unconfirmed one; a trusted
  majority's acknowledgements in the term for each commit; a majority's answer after each linearizable read or refusal
  was asked for; admission only after a fresh commit; true sightings; one change of voters at a time. On the client's
  side, an append in doubt never takes a second number.
- **The write path.** A node answers each write exactly once. One that does not lead does so within 5 s of its own running
  time, and a leader by the end of the run. The appends of one connection are decided in order. A compact frame that
  nobody has forged always expands.
- **Rehearsals.** At each vote, and at random disk operations, the production recovery runs on a *copy* of the disk as
  a power loss might leave it, sometimes with a flipped bit too. The copy must keep the replica's vote and all that it
  has acknowledged, and hold what its manifest claims. A disk that has forgotten must be Lost wherever it can know.
  Its checkpoint must say of every client ID what the log does. Some rehearsals kill only the process, and cut the
  power while the next one recovers.
- **Limits and chores.** A reader is sent no more than its credit allows, and nothing once its read has ended. One that
  grants a byte at a time still gets the whole log. A healthy replica that has entries for a read with credit sends it
  some within 1.5 s (longer if only the archive has them), and a read that is behind and never short of credit gains on
  the log in every 3 s. An idle replica turns away no peer's fetch for frames that it has.
  What waits for a disk is bounded. A retry within the window gets its index. An ID expires only when it is idle or one
  too many. Old segments are archived, deleted and dropped, and none too soon, and their files go.
  Some runs end with a restore from the archive and a forced restart, which must each keep the log.
- **The clients' history,** by the same audit that judges real runs, and by porcupine too if it has at most 500
  operations and a bounded search can decide it. Each read must also start where it asked to, and a refusal must be
  borne out by the log.
- **Promise 5.** A bare majority of intact voters is healed, usually without the leader. The rest keep their faults and
  get new ones. A fresh append, from a client with whatever connections the faults have left it, must be saved within 5
  virtual seconds. Under strict recovery they may wait only as [the table of restarts](../../docs/guarantees.md#restarts) says, which is judged from the faults
  and not from the replicas' word. The append is then due 2.5 s after a majority can prove that it is current, if that is later. If they still wait after 5 s, either all is healed, or
  they must say why and the operator resumes. It is due 5 s after that. The operator also ends a wait for [entries that only a lost disk had](../../docs/runbook.md#entries-that-only-a-lost-disk-had),
  and never vouches for a restored machine.
  Every seed with relays also ends with a rescue in which clients can reach only one relay, and that may reach only the
  majority.
- **Steadiness.** One rescue in six is watched for 4 s more. Every append must be saved within 3 s. Once one of the majority
  leads, the others follow it and no election has begun for 2 s, none may begin, whatever the outsiders do. If that leader had a fault of its own
  until the rescue, the first 1.5 s are not counted, and the watch is that much longer. One seed in six
  draws its timers, and one in eight of `--rescues` puts every machine 30, 80 or 150 ms from the rest.
- **Convergence.** After the last heal every writer must save an append within 5 s. With no client reading, every voter
  must come to hold the whole log, so the scrub has to find all damage to frames. Then each must serve it, and readers
  that follow it must reach its end.
- **The sweep.** One of 2,000 seeds or more fails if any state in `notice.All` was never reached, or if the average
  seed saved fewer than 200 appends.

Under strict recovery no loss is excused. Without it one is: a frame's, if a leader was later elected without it by an unconfirmed quorum, and

- a voter of that quorum had synced that very frame, and after a rollback had started without it. The rollback must have taken
  its anchor too. Damage, even to the last write,
  is no rollback;
- no voter had heard that the frame was committed: from a pulse, a request for a vote, any message of a leader, or the proof of a
  client or a relay. A restart does not make it forget, except what it heard in its last 2 to 4 s of running with a sound disk; and
- no voter that held the frame was within the quorum's reach: running and intact for the two grace periods before the
  election, with no fault on its machine or on its links with the quorum.

No rollback excuses two leaders in a term. Two more checks hold
whatever is excused. A replica that hears such evidence after its vote must not acknowledge or commit the new term's first frame.
And a quorum that resumes unconfirmed must have a copy of each committed frame in its log, unless a fault has damaged that copy.

Some seeds open with old machines that boot first after a change of members, or with a sole voter that is restored after the cluster has grown.
One in eight of the seeds with five replicas opens with such a rollback, and some show replicas false proofs. In two seeds of three the
clients are witnesses, which leaves [far fewer losses](../decisions/recovery/witnesses.md#numbers) to excuse. In a scenario they are only with `set witnesses true`, so that they do not mask
the rules that it tests.

Such a run is shown as `ENTRIES LOST`, and the sweep reports how many there were. The history up to that moment is still
audited, and the rest of the run is checked only for panics and exits. Under strict recovery an unconfirmed election is
itself a failure, unless every run that a `resume` named has voted in it. Each scenario that turns the setting off also runs with it on.

## An operator's mistakes

`--mistakes` draws plans of their own, for three or five replicas, five in eight of them under strict recovery. Ordinary faults come in between.
A quarter end with a rescue, after which neither a copy of its seed nor an overtaken one may start a log.

| mistake | how it is drawn |
| --- | --- |
| two machines as one replica | A *twin* starts at the same address, with a disk that is empty, founded, cloned, or cloned with its anchor. Splits leave a majority beside each, either may restart, and some splits come at the instant of an election. |
| a mistaken founding | A replica, or a majority, is emptied and founded again, with its anchor or without. The command's own refusals are passed over. |
| a revert with memory | The run is replayed as far as the snapshot, and that machine takes the present one's place, with its process, jobs, disk, anchor and memory mark. Its clock goes back, or leaps. One time in three its hypervisor signals that: it must then send nothing, and has no excuse. |
| a whole rollback beside an archive | Half of the seeds with an archive keep the copies of the anchors there. |
| uneven settings | In half of the seeds each machine has its own sizes of segments and frames, and its own retention. |
| mixed settings | In a quarter of the seeds without strict recovery, some replicas have it. None of those may lead an unconfirmed term, or count in one by its vote. |

The rules of conduct assume one machine for each replica, and one frame for each mark. So these runs are judged by their outcome (`set by-outcome true`).
Every frame that any replica commits must be the one that the others do. The clients' history is audited, and at the end every disk must hold the whole log and serve it.
A machine that starts behind the archive's copy of its anchor must be Lost. A reverted run must stop at the first envelope that a replica makes after it has had one which that run forgot.
Promise 5 is not timed, and there are no rehearsals, relays or Kafka clients. The history ends as excused only

- without strict recovery, at a fork that follows an unconfirmed election with the vote of a restarted machine that was rolled back whole, or had a twin and was never told that it was replaced.
  Its replica must have acknowledged the lost frame, and no peer may have told it that its disk was old. No voter may have heard that the frame was committed, from a peer or a witness, and no intact holder may have been in reach;
- at a fork that follows a vote, an acknowledgement or a commit by a reverted run, or its heir, that had heard from nobody who knew better, if its replica acknowledged one of the two frames; or
- when such a run leads, lacks a committed frame, and is confirmed by a majority that has not heard it since the snapshot, and had not acknowledged that frame.
  The frame must have been committed before their answers came, and an answer counts once the leader has committed all that its sender had acknowledged.

A cluster that stops for [two frames under one mark](../../docs/runbook.md#two-frames-under-one-mark) need not converge, and its history is audited all the same.
[The journal](fifth-recovery-review.md) says which undone fixes this sweep catches.

## At true scale

Three scenarios run five replicas with the production limits, except that `handover` and `catchup` widen the windows and keep
clients on the leader so that the backlog can arise. They have 1 KiB entries in 500 streams, syncs of 2 ms, 10 Gbit/s out
of each machine and disks of 1.5 GB/s. Producers offer a little over 150,000 entries a second, beside the usual writers
and readers. Each plan fails unless its situation arose, as measured at the clients, the disks and the wire.

| scenario | what happens | what must be seen |
| --- | --- | --- |
| `pipelining` | 2,000 producers append one entry at a time. The leader loses power between a write and its sync. | 150,000 appends a second before and after; 128 KiB unsynced at that instant |
| `handover` | The same load. Leadership moves once by request and once by force, while the old leader's messages are held up. | 20,000 entries uncommitted each time, and still unacknowledged when the chosen successor wins; old frames and replies arriving under the new leader |
| `catchup` | The leader is cut off for ten minutes. On its return, delayed frames that truncate its log race a snapshot. Two others then die, and later the other two. It fills in all 92 GB. | 150,000 entries a second throughout; 90 million entries missing and 20,000 conflicting on its disk; appends resuming within 5 s, both times, with it as one of three |

```
tideline sim --scenario pipelining --seeds 1..1000   # a seed takes about 25 s and 3 GB
tideline sim --scenario handover --seeds 1..1000     # about 30 s and 3.5 GB
tideline sim --scenario catchup --seeds 1..10        # about 8 minutes, two cores and 11 GB
```

| scenario | commit | seeds | result |
| --- | --- | --- | --- |
| `pipelining` | `10c1ccb` | 1,008 | all passed |
| `handover` | `aebda1f` | 1,000 | **One failed** before it began: its opening handover went to another replica, which `9b8e15d` has since mended. |
| `catchup` | `5afb62d` | 10 | all passed |

Set `--workers` to fit the memory. Those times are from a busy machine. `go test` runs one seed of each, with the ten
minutes of `catchup` cut to three seconds.

To fit, `catchup` makes appends of 200 entries whose values are zeros after their stamps, does not encode the messages
that carry frames and entries, and reads the whole log back only from the replica that returned. None of the three has
an archive or rehearses power losses. All other checks apply. [The journal](../decisions/testing/true-scale.md) has the reasons.

## Speed

`go test ./internal/sim -run '^$' -bench Seeds -cpu 1 -benchtime 150x` runs the ordinary sweep and divides its events by
processor time. The aim is 500,000. One core of an otherwise idle VM gave 610,000 (seeds 1 to 150 at `5afb62d`), and one of
another VM 347,000 (30 seeds, an earlier commit): one run each. Three runs side by side on a shared 32-core VM gave
369,000, 216,000 and 213,000 (70 seeds, at a later commit). So the aim is met on some machines, and not on that one.

A sweep starts a process for each of its `--workers`. With all of a 32-core VM busy, each core does about 275,000 events a
second, which is three seeds. As threads of one process they did 182,000 ([journal](../decisions/testing/sweep-speed.md)).

## Every order of a few events

Seeds sample long histories. `tideline sim explore` leaves out no short one. It takes three replicas of the real
`raft.Node`, elects a first leader, and then covers every order of further elections, entries, single disk writes,
power losses and arrivals within the bounds. Any envelope may arrive late, twice or never. In every state it checks
that a term has one leader, that what is committed is synced on a majority and held by every later leader, that no two
commits disagree, that a follower would commit only the right frames, and that no assertion fails. A broken rule comes
with the events that lead to it.

No rule is broken within these bounds. The times are from a busy 32-core VM, of which the search uses one core.

| elections | entries | restarts | states of one replica | products | time |
| --- | --- | --- | --- | --- | --- |
| 2 | 1 | none | 14,391 | 5,222 | 3 s |
| 1 | 1 | a power loss | 22,095 | 9,681 | 4 s |
| 2 | 1 | an unnoticed rollback (`--rollbacks 1`) | 360,228 | 260,634 | 98 s |
| 2 | 2 | a power loss (the default) | 2,329,247 | 2,325,427 | 9 minutes and 6 GB on an 8-core VM, shortly before `5afb62d` |

A *product* is a set of the cluster's states that is checked at once. `internal/sim/explore/doc.go` explains that, and
lists exactly what is assumed and what is left out. In short: there is no clock, so no pre-vote, no unconfirmed election
and no witness; and there are no reads, snapshots, membership changes or real storage. Its tests plant bugs that it
must find, and compare it with a plain search, state for state, within small bounds.

## Bugs that it found

| symptom | cause | fix |
| --- | --- | --- |
| A read of the whole log from a time began with earlier entries. | The whole log's index leads only as far as a frame. | Look inside the frame. |
| The same read skipped entries after a deletion. | That fix searched the oldest frame for a time which deleted entries had already reached. | Start at the oldest entry. |
| An append was committed while synced on half of the voters. | The leader counted by a membership that was only in its memory, and that a crash would undo. | Nothing commits by a new membership before the frame that announces it. |
| Leader after leader was elected, and none could commit (`voter-that-never-acknowledges`). | A Proven replica voted but its acknowledgements were lost, and the restarted replica that was needed counts only after a commit. | Once a leader has failed in this way, the next election calls on the restarted replicas too, by all or unconfirmed. |
| Appends never resumed under a healthy-looking leader (`leader-that-ignores-forwards`). | Clients could not reach it, and its answers to forwarded writes were lost or too late. | A follower whose forwards are neglected challenges the leader. |
| A leader 700 ms away kept its place, and no client could wait for it (`leader-behind-a-slow-link`). | Its quorum was judged by when replies arrived, and they kept arriving. | A reply is dated by the heartbeat that it answers. |
| No election ever finished (`candidate-that-never-wins`). | A candidate with a racing clock gave up before its ballots came, and each vote for it put off the voters' own candidacies. | A voter gives the others a turn before it supports the same candidate again. |
| A leader held every write for six seconds (`leader-with-a-slow-clock`). | Only its own clock, which crawled, limited a handover. | Followers challenge a leader that has long taken no writes. |
| Appends were refused for ever although a majority had room (`full-leader-that-cannot-hand-over`). | The leader's disk was full, its handovers failed, and after each it went on leading. | It resigns. |
| A leader that could not commit was elected again and again (`stuck-leader-with-a-fast-clock`). | Only its own clock, which raced, timed its rest after resigning. | Voters give the others a turn before they support their last leader again. |
| A fresh append waited over 5 seconds while others were being saved (`leader-that-crawls`). | The leader's links lost a third of their packets, so it committed just often enough to keep its place. | It resigns when writes pile up while it waits on followers for very few bytes. |
| One seed in 2,000 still broke promise 5, when broken replicas were elected one after another. | The fixes in the eight rows above each cost over a second, and most ran on the leader's own clock. | Two rules replace them: followers judge the leader by what it commits, and voters give candidates turns ([journal](../decisions/consensus/leadership.md)). |
| Two candidates split the vote three times running. | Each timed its own turn, so they stood in step. | Only voters ration turns, and a split vote is tried again at once. |
| A leader committed frames but answered nobody (`leader-without-heartbeats`). | Its frames kept the followers loyal, but only heartbeats confirm a write that adds no frame. | Frames stand in for heartbeats only for a second. |
| A power cut left a new voter Lost, and the cluster without a majority. | It said that it was Proven, and was promoted, before its disk had recorded its admission. | The news waits for the disk. |
| Clients that could not reach a distant leader never got an answer in time. | Followers were content with any answer to a forwarded write. | An answer over a poor link does not count, and the best log takes up the challenge. |
| A client was told for seconds that the disks were full, while others were served. | A deposed leader's refusals counted as progress, so it never asked who leads. | Such a refusal starts a search. |
| A restarted voter was never counted, while commits crawled through a distant one. | Admission waits for a commit. | The leader resigns, and the election counts it. |
| A majority of restarted voters never resumed after the cluster had shrunk. | One knew only the larger membership, so its grace period never began. | A better log in touch lowers the count. |
| A useless leader with a racing clock won election after election. | Voters ranked the candidates differently, and it stood most often. | Each further vote costs a place in the queue. |
| Damage was never repaired. | A crash fell between a repair's write and its sync, and the scrub then read the cache. | The scrub syncs each segment first. |
| A leader failed to witness an acknowledgement. | It had proposed that voter's removal, which might yet be undone. | It records the sighting anyway. |
| Followers had the votes to replace a slow leader, and never did. | Each trial waited a heartbeat for late ballots, and the next heartbeat ended it. | A trial against a live leader does not wait. |
| A leader sent its whole log to a follower that acknowledged nothing (`catchup`, by the memory that it took). | The window was counted from the cache, so frames that left the cache left the window too. | A window that reaches back beyond the cache is full. |
| A client's append was saved and it never knew (`late_success.txt` in package `caller`). | Through a follower each answer took 750 ms. The client gave up a try after 500 ms, and ignored its success. | A late success counts for the try that took its place. |
| Removals left a sole voter that lacked old entries (`membership_removal_waits_for_a_gap.txt`). | A change asked only whether those who remain follow the live tail. | No member is removed while the leader has a gap. |
| Removals left old entries on one of three voters (`removal-with-gaps`; found by reading, and the ledger now checks it). | The rule above ignored the followers' gaps. | Voters change only when a majority of the next ones have no gap. |
| Entries saved after an unconfirmed election were lost (`two-bets`; seed 394999 at `5afb62d`). | A rolled-back voter had forgotten an earlier such election, with a higher term, whose one stray frame then outranked them. | Voters put what they know to be committed before terms. |
| Two elections in a row came to nothing (`election_counts_late_ballots.txt`). | The deciding ballot came over a slow link, after the candidate had begun its next trial. | Late ballots still count. |
| A whole disk was taken for a damaged one (`crash-after-repair`). | A repaired frame has no stamp, and this one lay beyond the manifest's floor, where stamps count. | A repair waits for the floor to rise. |
| A reader that followed the log from its start stood still for seconds (seed 136626 at `023718e`). | Each long read failed because a segment was archived and dropped while it ran, and was tried again from the same place. | A read looks in the archive for a segment that has gone. |
| A replica with an unreadable checkpoint removed the segment that it was writing. | It began again from segment 0, and still went by the old manifest's word on what had been dropped. | The old manifest speaks only for its checkpoint's file. |
| Damage to a synced frame passed for a torn write. | A flush ran out of room half way. When the rest was written, its stamps did not vouch for the first half. | A stamp vouches for all that lies before its write. |
| A replica never started again. | Both copies of its newest manifest were unreadable. | It is Lost, and is repaired. |
| A forced restart reported entries lost that the survivor held. | Its manifest, which is saved once a second, still listed a gap that had been filled. | The salvage reads the listed gaps. |
| A read was confirmed by a majority of voters that a crash could still undo (`read_waits_for_a_change.txt`). | The membership had not committed. Neighbouring majorities overlap, so the read was not stale. | Reads wait for the change, as commits do. |
| A leader on a lossy or slow link was challenged again and again, and kept its place (`leader-that-crawls`, `election_outlasts_frames.txt`). | Each commit made its followers loyal again, and each frame ended their trials. | Strain fades slowly, and a trial runs beside following ([journal](../decisions/consensus/leadership.md)). |
| A leader with a slow clock committed frames and answered nobody (`leader-that-hears-no-replies`). | Only it knew that no read could be confirmed. | A heartbeat says which round is confirmed, and followers judge that too. |
| The one replica that could win did not stand for seconds (`candidate-after-a-hung-disk`). | Its disk had once hung, so it gave the voters' disks three times as long. | That allowance is at most 600 ms. |
| A restarted voter was not admitted for 5 s, while commits crawled through a slow disk (`voter-behind-a-backlog`). | The leader resigned only once that voter held a frame which, under pacing, it had not yet been sent. | Being ahead of the commit is enough. |
| A candidate with a racing clock held twelve elections that reached one voter, and kept it from backing another (`election_unseen_costs_a_turn.txt`). | The voters that granted its trials, but missed its elections, never counted a turn. | A trial that leads to an unseen election costs one. |
| A client took over 5 s to find the one replica that mattered (`TestSearchAmongOldAddresses`). | Most of its addresses were of machines long gone, and each silent one slowed the search further. | It reaches them all in about 2 s, however many there are. |
| A leader with a hung disk saved nothing, and kept its followers (`leader-with-a-hung-disk`). | The others had committed all that it had room to seal, so it looked idle. | It says that it is not open. |
| Sound candidates waited for a second at a time, until 5 s had gone (`--rescues`). | Voters charged them a turn for another's election, and remembered too many turns. | A request says whose election it was, and only two turns count ([journal](../decisions/consensus/the-tail-of-promise-5.md)). |
| A requested handover went to another replica (`handover-to-a-slow-disk`). | The leader stepped down before the successor's disk let it ask for votes. | Followers hear of a handover, and wait. |
| Restarted voters took up to 4.4 s to elect a leader. | A late envelope from an ended run began the grace period again. | The touch with a replica outlasts its runs. |
| Damage to a checkpoint was never repaired in a quiet log. | The scrub reads only frames, and nothing made another checkpoint due. | One is written every five minutes at least (`checkpoint-is-renewed`). |
| A relay never caught up. | It had part of one source's snapshot, and ignored the older one of its next source. | A snapshot belongs to its sender. |
| A forced restart gave up the whole entries beyond a survivor's damage, in silence if it had restarted since (`forced-restart-damaged`). | The salvage ended where recovery does. | It pieces the log together from every source, and sets aside what it cannot keep. |
| After a forced restart the only survivor never served some entries. | They bore the seal of a key that it had lost, and the fill had left them as they were. | A fill seals them again. |
| A disk with one old unreadable block was Lost after a power cut. | The repair also wrote the whole frames behind that block, and they were torn. | It reads each of them first. |
| A client's appends were decided out of order in a handover (`handover-to-a-proxy`). | The old leader forwarded the successor's writes back to it, behind later ones. | It refuses those, and a new leader waits for the results of what it forwarded. |
| A proxy held writes for minutes after a freeze (`late-results`). | Its timeout followed its latency without limit. | The allowance is capped, and a queue behind a silent leader is refused. |
| A client that could reach only a relay saved nothing (`only-a-relay`). | It had never heard of the relay, or left it out of its search, or the relay lagged or kept to a follower that lost writes. | Writers ping, and search relays too. A relay leaves an upstream that loses any write. |
| Commits stopped for 0.3 s at a time when messages were duplicated (`TestADuplicateThatCannotBeRepairedHoldsNothingUp`). | The duplicate of a compact frame asked for a second repair, which is refused, and held up the frames behind it. | It is dropped. |
| A new leader committed nothing for 4.6 s and was kept (`catch-up-is-not-load`). | Feeding one slow follower passed for load. | A leader has no load before its first commit ([journal](../bugs/testing/a-red-sweep.md)). |

## Found, and not yet fixed

A change to the core reshuffles seeds, so check a commit out before `tideline sim --seed N`.

- **Promise 5 is a budget, not a proof** ([the sum](../../docs/leadership.md#the-longest-pause)). Of `--rescues --seeds 1..200000` at `edeb6b7`,
  41 missed it, 35 of them with a round trip of 150 ms. The usual cause, an outsider that is slower still and wins an election,
  [is fixed](../bugs/overload/H7-a-slow-outsider-wins.md). That sweep has not been repeated. Shortly
  before `86014b4`, 4,500 seeds of `--rescues` passed, and the longest resumption took 4.8 s.
- **Steadiness** failed in 19 more of those 200,000. One usual cause, a client that kept to proxies with slow clocks, [is fixed](../bugs/overload/H7-two-proxies-with-slow-clocks.md).
  So is [a request to hand over that reached each new leader](../bugs/overload/H7-a-slow-outsider-wins.md). But between distant sites two outsiders that lead in turn can take over 3 s (seed 417 at `edeb6b7`).
- **The ordinary sweep** still finds something too slow now and then. Up to `86014b4`, 4 of the last 11,000 or so seeds failed, all with `--kafka`. Each
  had a cause of its own, and each is fixed. So are [two](../bugs/overload/H7-out-of-proxies.md) [more](../bugs/overload/H7-a-slow-leader-wins-again.md) that later changes brought into the fixed seeds. So expect a large sweep to find more.
- **A light writer can be kept out in an overload** that fills the queues ([what is left](../bugs/overload/H7-what-is-left.md)). Seeds with tiny limits
  and slow disks come near the limits of promise 5 and of steadiness in this way.
- **Of 8,400 fresh seeds** from 5,000,000, at `373dcb2` and just after, three failed. A client kept to a proxy with a slow clock (`--rescues` 5002071), and both outsiders led in turn
  at 150 ms (`--rescues` 5007694). Those are open, and so is `--rescues` 5010608 at `c93a491`, also at 150 ms with a slow outsider, and through a relay. Each kind has a test in the README's known issues. The third seems to have come from a change to the order of turns, which was corrected.
- **Of 7,500 fresh seeds** from 200,001, after the fixes for [full links](../bugs/overload/H7-full-links.md), one failed, and none on safety: 2,750 were plain, 2,500 `--kafka` and 2,250 `--rescues`. The first 5,000 ran at `6a10efb`,
  and the rest with the fix of [H27](../bugs/reads/H27-a-longer-way.md). In `--kafka` 201526 [a group waited for gaps to be filled](../bugs/consensus/H28-gaps-on-every-replica.md), which has since been fixed. So few cannot show a change in the rate of failures.
  Drawn plans have no heavy writer, so they did not show H27.
- **Seed 5733 failed steadiness** at `b0cea8e`: with a window of 8 KiB, [a sound leader was deposed](../bugs/reads/H29-load-below-the-floor.md). That is fixed.
- **At `e42393b`,** in seed 300688 [a sole voter adopted a mount point](../bugs/recovery/H30-a-sole-voter-adopts-a-mount-point.md) as its archive, and in `--rescues` 320579 [two outsiders led in turn](../bugs/consensus/H31-two-outsiders-and-a-gateway.md).
  Both are open. `--mistakes` 331278 was [the checker's error](../decisions/recovery/damage-before-a-commit.md), and is fixed.
- **After the fixes that followed `e42393b`,** fresh seeds found three more pauses, which are open: [H49](../bugs/consensus/H49-a-flapping-leader-with-the-best-log.md), [H50](../bugs/consensus/H50-one-snapshot-after-another.md) and [H51](../bugs/consensus/H51-a-lossy-replica-wins-twice.md). So is what is left of [H47](../bugs/consensus/H47-small-frames-that-always-need-repair.md#what-is-left).
- **Of 21,500 fresh seeds** from 500,001, at `742bf90`, 12 failed: none of 6,000 plain, 7 of 8,000 `--kafka`, 4 of 6,000 `--mistakes` and 1 of 1,500 `--rescues`. None lost an entry outside the exception. All are open but 500161, and the two whose causes have since been fixed.

  | seed | what it showed |
  | --- | --- |
  | `--kafka` 500308 | [H49](../bugs/consensus/H49-a-flapping-leader-with-the-best-log.md): a flapping leader had the best log. |
  | `--kafka` 500998 | [H28](../bugs/consensus/H28-gaps-on-every-replica.md), since fixed: every replica was filling a gap. It fails at `e42393b` too. This seed has not been run again. |
  | `--kafka` 501588, 503009 | [H50](../bugs/consensus/H50-one-snapshot-after-another.md): a follower took one snapshot after another. |
  | `--kafka` 506031 | [H52](../bugs/consensus/H52-admission-behind-a-slow-voter.md): an admission waited for a slow voter. |
  | `--kafka` 506206 | A new leader took 1.7 s for its first commit, with a window of 12 KiB. That seems to be [H7](../bugs/overload/H7-catching-up-by-repairs.md#what-is-left), and was not traced further. |
  | `--kafka` 506550 | [L21](../bugs/recovery/L21-old-disk-beside-a-damaged-holder.md#the-stop-is-an-open-bug): strict recovery stopped for a frame that only a damaged disk had. It fails at `e42393b` too. |
  | `--rescues` 502236 | [H51](../bugs/consensus/H51-a-lossy-replica-wins-twice.md): a lossy replica won twice. |
  | `--mistakes` 500161 | [W35](../bugs/writes/W35-an-answer-that-counted-late.md): a reverted leader's stale read, which the checker now excuses. |
  | `--mistakes` 504258 | [L22](../bugs/recovery/L22-reverted-with-its-memory.md#what-is-left): two frames under one mark stopped the cluster. It fails at `e42393b` too. |
  | `--mistakes` 505014 | [W47](../bugs/recovery/W47-a-stamp-used-twice.md), since fixed: a replica sent envelopes in the same nanosecond before and after a revert, and their stamps were equal. |
  | `--mistakes` 505175 | A revert went unnoticed for one envelope, which seems to be the checker's error. Its sender had been frozen, and made it in the same step as it heard the forgotten ones, probably before them. Its pulse of that step had the echo. |

- **Of 2,000 fresh seeds** at `1cf3298`, none failed: 700,001 to 701,000, both plain and `--kafka`. Eleven lost entries by the one exception. So few cannot show a change in the rate of failures.
  Apart from those, in `--kafka` 265573599902 [a former leader forwarded writes that had already waited too long](../bugs/consensus/H68-a-former-leader-forwards-old-writes.md). That was fixed after this sweep.
- **[The stories of rescues](../decisions/archive/rescue-stories.md)** have found a fault in about one fresh story in 2,000, and one in the last 10,000, so more are likely to remain.
- **`overload` failed 3 of 200 seeds** at `292d1e6`, and its test runs one. In two the throughput fell to a third, and there was an election.
  In one a proxy held a write for over 5 s. At `2abe531` all of 24 seeds pass, which is too few to call it fixed.
- **`leader-shuts-down` failed 2 of 230 seeds** at `f9f7f46` (77 and 189), and none at `373dcb2`. Too many clients moved. In seed 77 the handover took just over the 250 ms that they wait.
- [A review of recovery](third-recovery-review.md#still-open) lists what it left open.
- **On a starved machine a new append can wait more than 5 seconds behind its own client's backlog.** With eight clusters on three cores it
  took up to 24 s, since slow answers keep [the client's window](../decisions/clients/client-window.md) small. A delay that [the disks explain](../bugs/overload/H7-slow-disks-and-backlogs.md) no longer does. That run has not been repeated.

## A million seeds

**Of 1,008,000 seeds at `5afb62d`, 16 failed.** So the aim of none is not met, and the fixes below came afterwards and have
not been swept on this scale. Seeds 1 to 816,000 were plain and the rest `--kafka`. They took about 20 minutes on 24 VMs
of 8 cores, as one process for each core, summed by `tideline sim sum` (trace hash `293b6e18275f6109`).

| | |
| --- | --- |
| events | 82.3 billion: 81,700 a seed |
| virtual time | 0.58 years |
| appends saved | 1.07 billion |
| named states | all 52 reached; the rarest 17,915 times |
| histories also judged by porcupine | 289,418 |
| unconfirmed elections, and losses excused | 326,608 and 1,029 |
| promise 5, in 2,416,326 resumptions | median 31 ms, p90 798 ms, p99 1,677 ms, p99.9 2,905 ms; 2,085 over 3 s. The longest, 5,656 ms, followed a wait that `strict_recovery` requires. The four failures are not in these times. |

| faults | thousands of steps, each of which may strike several machines |
| --- | --- |
| network | cut 2,692; one-way cut 1,266; stall 1,110; flap 241; one kind dropped 553; loss 200; garbling 20; duplicates 392; echoes 551; reordering 392; delay 240; throttle 81; broken connections 107 |
| processes | crash 1,826; power loss 2,861; shutdown 525; freeze 1,053; clock drift 321; leap 1,084; wrong date 89; client crash 578 |
| disks | slow 744; hung 212; failed operation 293; full 297; no room once 108; flipped bit 627; stale block 66; misdirected 560; unreadable 132; scattered 280; wiped 275; copied 117; rolled back 235 |
| the archive | failing 138; slow 55; wrong bytes 139; flipped bit 43 |
| operators | handover 688; add 215; remove 105; replace 261 |

| seeds | check | cause | since |
| --- | --- | --- | --- |
| 394999 | a replica stops only for a reason | Acknowledged entries were lost after two unconfirmed elections. | fixed: the scenario `two-bets` |
| 165551, 534481 | promise 5 | A leader with a hung disk passed for an idle one. | `52e571b` |
| 590117, 692997 | promise 5 | The client's order of search; a candidate that kept its turn. | `2419cf1`, `019999a` |
| 230433 | an intact disk is never taken for lost | A repair rewrote whole frames, and a power loss tore them. | `d180c47` |
| 659753 | a forced restart keeps the log | Frames kept an older key's seal, so the new cluster would not read them. | `269445d` |
| 769741, 964419 | the same | A damaged survivor's tail was given up without a warning. | it warns |
| 206757, 626718 | about lost disks | The checker was wrong. | `98dd28c`, `86d8eb2` |
| 43110, 304705, 322880, 349368, 711905 | the archive is mended | The checker was wrong: it wanted padding repaired. | `b9560d1` |

## Kafka's clients

`tideline sim --kafka` adds two to four Kafka producers, and as many members of one consumer group, to each seed's plan.
Half of those plans also have native clients that append to a growing topic by key, and follow it.
The Kafka clients speak encoded requests to the production `broker` and `group` packages, and act on error codes as Java's
client does. The run fails if a batch is saved twice, out of order or after a code that said "not written"; if a fetch
skips, exceeds its limits, has records beyond its high watermark, or is wrongly told that it is out of range; if the latest
offset or a committed one is stale; if a generation that has ended commits; if a gap is reported in a way that would stop
librdkafka; or if, once all is healed, a producer waits over 5 s, or the group makes no progress for 30 s or
has not caught up in 60 s. From the heal on, the members keep to one broker and fetch 64 KiB. So one more consumer, outside
the group, then reads on from its commits with tiny fetches, hopping between brokers. It must reach the end, and never
stall for 30 s. Producers now and then start a partition again at 0.
No duplicate is excused, even if the log has forgotten its producer. The third producer can never reach whichever replica leads. Deleting topics, static members and the topic `_all` are not modelled.

## What lies outside

- Package `host` and package `client`: sockets, goroutines, real files, and the handshake between replicas. The HTTP
  door, and the sockets of the Kafka door. The commands that restore or force a cluster, but for their pure part, which also has [stories of its own](../decisions/archive/rescue-stories.md). Tests on real processes cover these.
- Appends without a client ID, which the client never makes.
- Data races. A job runs alone from one disk operation to the next.
- Processor time, and memory other than what waits for a disk or a reader. A round of the replica takes a drawn time, whatever it does.
- Disks that lie about a sync, or that harm a block which was not being written, other than as an injected fault on a
  minority. The disk model follows the contract in `internal/core/storage/store/seam.go`. The real disk and archive code is held to that
  contract's syncs by tests that watch its system calls (`internal/check/powerloss`, which needs `ptrace`), not by cutting real power.
- Damage to the only copy of an archived segment, which the simulator undoes after a while.
- The time that the anchor's sync takes, and the signature of its copy in the archive. A clone of a machine with its memory, which runs beside the first.
- `give-up`, and segments that an earlier release archived without hashes.
- Bugs that cost only speed or steadiness, such as needless elections. Promise 5 asks for one append.
- Replicas that lie.

## Planted bugs

A green sweep means something only if it could have gone red. `internal/sim/mutants/bugs` holds mistakes, each a few
words of old and new text, which are planted one at a time as build overlays.

```
make mutants                  # plant each, and run the ordinary sweep from seed 1 until it fails
make mutants BUGS=no-grace    # one bug, or an area
make mutant-replay            # part of make test: each recorded seed, and up to 6,000 more if it has gone stale
make mutant-seeds             # record fresh seeds, after a change to the core or to what seeds draw
go run ./internal/sim/mutants -plant bin/buggy no-grace    # a tideline with the bug in it, to trace or shrink
```

A seed counts only if it passes without the bug. A bug that a second defence masks gets 100 seeds as it is, and is then
hunted with that defence off. One that a production assertion catches first gets 100 more with assertions off. If you
change code that a bug edits, `go test ./internal/sim/mutants/bugs` says which edit to bring up to date.

Many were once real in etcd, NATS, openraft, hashicorp/raft, Redpanda or TigerBeetle, and name their source. Three such
have only loose analogues here. A handover's state cannot outlive a step-down, since it is part of the leader's role, so
`handover-never-ends` stands in. No compacted entry can report term 0, since the history of terms is never compacted,
so `evicted-is-conflict` does. And a leader removes nobody unasked, which leaves `overlapping-changes`.
[The journal](../decisions/testing/planted-bugs.md) says what survived at first, and what caught it.

All 269 were caught at `e7f0218`, in 3 minutes on 32 cores, of which 109 needed a fresh search. With the searches sharing
those cores, eight took over 60 s, and the longest 98 s.

Earlier, the first 240 were all caught: 183 within 10 seeds, and 222 within 100. This is one search, at `2b4d0a6`, on VMs of 8 cores with
eight bugs hunted at a time on each; it has not been timed on 32. At that time nine were masked, and an assertion catches 13 first. The area
`kafka` is swept with `--kafka`. Any change redraws the counts, and `make mutants` prints a row for every bug.

All but one took under 60 s, and those below took the most processor time. The exception, `lost-try-not-in-doubt`, sent
the client into an endless loop. An assertion now stops that on seed 1, and any other endless loop is given up after 40 s
of processor time. Those added since have been hunted singly, and the slowest, `relay-takes-old-mail`, took 557 seeds.

| area | bug | seeds | seconds | core-seconds | caught by |
| --- | --- | ---: | ---: | ---: | --- |
| elections | handover-never-ends, second defence off | 1037 | 43.3 | 236.3 | appends resume within 5 seconds of a majority being connected |
| readers | newest-not-unlinked | 755 | 35.4 | 164.7 | a reader that follows the log gets all of it |
| hazards | install-decided-early | 251 | 36.3 | 79.3 | *assertion:* the commit position is the end of a frame in the log |
| elections | old-ballot-counts | 256 | 21.3 | 71.5 | a leader has a mandate |
| archive | archive-never-mended | 109 | 54.4 | 62.4 | old segments are archived, deleted and dropped as the operator asked |
| readers | leap-unnoticed | 271 | 20.3 | 59.1 | a reader that follows the log gets all of it |
| storage | checkpoint-unchecked | 148 | 32.5 | 50.4 | a replica stops only for a reason |
| elections | transfer-skips-log-check | 131 | 28.9 | 46.9 | a vote goes only to a log as good as the voter's |
| storage | fill-error-ignored | 158 | 28.4 | 46.4 | a power loss now would keep all that the replica has promised |
| readers | block-unchecked | 183 | 15.8 | 42.0 | a reader sees exactly the entries of its range, in order |
