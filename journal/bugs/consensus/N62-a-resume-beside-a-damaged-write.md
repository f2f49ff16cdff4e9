# A resume beside a damaged last write

2027-01-08. Found by `test/promises/run unsealed-resume`. It was first stated as a limit, and [fixed](#the-two-cures-timed) on 2027-01-09.
The second write is now [the anchor's alone](../../decisions/writes/one-sync-commits.md), and is not awaited once every voter has made the first.

**The problem.** A, B and C acknowledge an entry, and the power fails before C seals it. C's copy is then damaged, and A and B stay away. The cluster waits, and loses nothing. But if the operator
resumes with C, D and E, truly saying that no machine was restored, the entry is lost.

## No protocol avoids it while one write commits

Suppose that C acknowledges after one round of writes, however many blocks or devices that round touches.

1. C's round lands, C acknowledges, the client is answered, and the power fails. Damage then spoils some of the round's blocks.
2. The power fails during C's round, and leaves just those blocks torn. C never acknowledged, so the entry had two copies, and no client was answered.

Nothing orders the writes of one round, so a power cut can spoil any of them. C, D and E therefore have the same bytes in both histories, and the operator knows the same. In 2 every disk
is intact and the word is true, so `resume` must go on. It then does in 1 as well. Only a write that begins after the frame has landed, and lands before the acknowledgement, tells the two apart. That is a seal.

| option | verdict |
| --- | --- |
| Acknowledge only what is sealed | It closes the gap, and is what `strict_recovery = false` does. It [more than doubled](../../decisions/writes/one-write-commits.md) the median at Harrowgate's load. |
| Commit on five written, or three sealed | It closes it too, and every append waits for the slowest of five disks. Not built. |
| `resume` refuses if a replica has cut a torn tail | It refuses history 2 too, which is the usual power cut under load. The operator cannot learn which it was, so a second flag would be given blindly. Not built. |
| **State the limit, and keep the bytes** | A holder that returns sets the entry aside, or stops if it knew of the commit. |

It takes a power cut, both other holders away, damage to the writes of the last 20 ms on the third, and the operator's command. So three of five disks are absent or bad.

## The two cures, timed

To state the limit was wrong. The proof holds only "while one write commits", which was our choice, and an absent disk is not a bad one. An independent test of the core lost an entry on real processes with one flipped byte and four intact disks.

- **sealed:** a replica acknowledges only what is sealed.
- **either:** an acknowledgement has both marks, and a frame commits once every voter has written it or a majority has sealed it. While some voter is 5 ms behind a majority, the leader has all seal without pause.
  It is [a patch to 59dc9c7f](N62-all-written-or-most-sealed.patch). It passed these audits, and was never swept.

[A script](N62-timing.sh) builds both from 59dc9c7f, and runs the three in turn, three times, with new data. Five replicas and the load shared a 32-core EPYC VM. Every run that ended passed its audit. Waits are in ms.

harrowgate.toml at a tenth of its rate for 3 s, on one ext4 disk with an fsync of 0.2 ms. That disk throttles at the full rate. All saved what was offered.

| | all up: p50 | p99 | one down: p50 | p99 |
| --- | --- | --- | --- | --- |
| 59dc9c7f | 4.5; 4.1; 3.5 | 15.9; 6.9; 6.8 | 3.8; 3.2; 3.9 | 12.6; 5.5; 7.3 |
| either | 4.5; 4.3; 4.4 | 9.5; 7.2; 8.2 | 6.1; 6.0; 6.4 | 12.2; 17.5; 26.3 |
| sealed | 6.9; 6.2; 6.3 | 11.8; 11.0; 11.5 | 6.6; 6.0; 6.2 | 14.4; 10.6; 10.9 |

At the full rate for 4 s, on tmpfs. The host withheld 6.6, 5.4 and 2.8 cores in the three passes, so **these rank nothing**. The first pass ran out of time before its runs with one down.

| | all up: thousands a second | p50 | p99 | one down: thousands | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 59dc9c7f | 75; 106; 152 | 3,123; 954; 63 | 9,716; 6,631; 182 | 152; 150 | 58; 90 | 223; 212 |
| either | 94; 112; 150 | 1,389; 996; 81 | 5,894; 6,394; 244 | 159; 150 | 54; 19 | 775; 64 |
| sealed | 83; 151; 150 | 1,633; 100; 31 | 6,431; 286; 151 | 152; 152 | 95; 24 | 255; 106 |

The same for 10 s with all up, later and on a quieter host. a1c70761 has *sealed*, among other fixes. All saved 150,000 a second. The host withheld 0.9 and 0.4 cores in its last two runs, and under 0.1 in the rest.

| | p50 | p99 | delivery p99 |
| --- | --- | --- | --- |
| 59dc9c7f | 4.8; 4.5; 4.7 | 100; 8.4; 9.5 | 114; 20; 23 |
| a1c70761 | 4.6; 6.1; 5.6 | 9.0; 16.7; 13.5 | 20; 32; 28 |

**Sealed is the default, though it is the slower with all five up,** by 2 ms at the median on that disk.

- With *either*, a disk can still lose what it acknowledged and not know. A sole voter's damaged last write would vanish in silence, and so would an entry whose three resumed holders were all damaged. The simulator's eased checks would have to stay.
- With one down the medians are equal, and *either* had the worse tail in two of three runs on disk. So a site must be sized for the sealed wait anyway, and *either* would first show it during a fault.
- *Sealed* takes a mode away, and is what `strict_recovery = false` has always run. *Either* adds a commit rule, two fields and two timers.

## The fix, and what it costs

The store has no way left to acknowledge ahead of a seal. The manifest's flag stays, for disks of 59dc9c7f, until each is admitted. No format or message changes.

An append waits for three syncs in a row. In the model of a rack, whose fsync takes 2 ms, a lone client's median goes from under 3 ms to 6.8, and Harrowgate's p99 from under 6 to 11.9, **which misses its target there**.
A hung anchor now stops its replica at once, and not after a second (P67 in place of P61).

I took it for a change of one line. Other things had leant on the old default.

- **A rescue** looked beyond a survivor's torn tail only if the manifest had that flag. Without it, story 2001839 dropped a committed frame and did not say so. Other replicas can commit what this one has not sealed, so a rescue now looks there on every replica's disk.
  That gap had been open with `strict_recovery = false`.
- **A leader with a slow disk** waits for 50 of a majority's syncs before it hands over. The measured time now covers three, so the wait outlasted its memory, and producers paused for 243 ms against a bound of 50. The wait is 50 syncs again.
- **A second candidate** held back only while its own disk saved the first one's term. In one reshuffled seed of 40 its disk was the quicker of two slow ones, and it overtook that election.
  If that save took over 175 ms it now holds back for 700, after which the rules for very slow disks apply. `TestNobodyStandsWhileAnEarlierCandidateSavesItsVote` shows it.
- **A light writer in an overload, which is open (H7).** With two frames in flight and every disk operation slowed by up to 150 ms, the log now saves about three appends a second for nine writers. One append then waits over 5 s in 8 of 10 seeds,
  just as at 59dc9c7f with `strict_recovery = false`. With eight frames in flight, or a third of that delay, none of 10 does.
  It waits in the queue's [front line](../../decisions/writes/heaviest-first.md), which gets half of the service, and in which each heavy connection has up to three places. These were tried, and none was kept.

  | change to `replica/user_queue.go` | seeds that fail, of 20 | of 100 |
  | --- | --- | --- |
  | none | 15 | |
  | a write of under half the first one's size goes to the head of a jammed front line | 14 | |
  | one place there for each connection, in any overload | 6 | |
  | a jammed front line serves its newest first | 5 | |
  | a jammed front line gets all of the service | 2 | 14 |
  | that, and newest first | 4 | |
  | that, and one place each | 0 | 1 |

  The last is the one to go on from. It still fails, and as it stands a crowd of light connections would starve every backlog. It would also put light writers' chance clumps in the backlog, which was not timed.

## Tests

`TestAResumeBesideADamagedLastWriteLosesNothing` has the staging of the test that required the loss. The planted bug `acknowledged-above-the-floor` is now this one, under either setting.

| changed | how |
| --- | --- |
| The simulator | Stricter. It owes a verdict for all that was acknowledged, in `checkNoticed`, `checkAnchor` and the rehearsals. No disk counts as rolled back for unsealed frames, so the operator resumes whenever a real one would. The bound on the seals' lag is now 0. |
| The store's tests of one write, of a hung seal and of overtaking | They required an acknowledgement before the seal, and now forbid it. Overtaking is counted in writes. Those of 59dc9c7f's disks stage the flag by hand, as the replica's does. |
| The rounds `unsealed` and `unsealed-resume` | The last write need not be confirmed, since it no longer can be. No loss is excused. |
| The round `anchors-default` | It holds P67, as its twin does, and no longer P61, which contradicts that. |
| The model's waits for a lone client, and before a fault | **Looser, as the system is slower.** They are as they were before one write committed. |
| The model's Harrowgate | **Looser:** p99s of 13 and 23 ms, from 6 and 16. They had been 17 and 34. |
| The budget of a lone append's work | **Looser,** by a seal each: 16 syncs, from 6.5, with 82,000 statements from 72,000 and 283 allocations from 195. Appends in crowds stay within theirs. |
| `TestALightWriterIsServedDuringAnOverload` | **Now marked as a known bug,** with its plan and seeds unchanged. A new twin must pass with a third of the delay, which makes a commit about as slow as it was. |
