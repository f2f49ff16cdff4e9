# t-commit-1: a leader whose clock was behind made reads from a time skip entries

**Current.** No change of the clocks in a running cluster makes a read from a time skip entries, but clocks that are behind from the start, or after a long stop, still do until they are put right.

2027-01-09. Found by an independent test of the commit rule, on real processes.

**How it showed.** The leader's clock was two hours behind, in a log that was new or had been quiet for that long. Of 11 entries with right dates, a read of the whole log from a time gave one, for good.
The same test suspected the mirror image, which was real too: under a leader that was a year ahead, one entry with its date drew every later search to itself.

**Cause.** The whole log's index [disbelieves a time](../../decisions/writes/repeats.md#a-time-far-in-the-future) that is over an hour beyond the frames' dates, and a frame's date was its leader's word alone.

**Options.** Only the last was built.

| rule | why not |
| --- | --- |
| Judge by the last milestone | A quiet log has no recent one, and old frames would replay to another index. |
| Log the majority's time in a new command | A new leader takes appends before its first poll ends. |
| Hold a doubtful append until a poll ends | Right in every case, but it puts a wait into the write path for any writer with a wrong clock. |
| Date frames by the median of the voters' clocks | Chosen. No stored format changes, and whatever else goes by frames' dates gains too. |

**Fix** (retention/date.go). Each vote carries the voter's time, so a leader has a majority's readings before its first append. It carries them forward on its steady clock. If its own clock is over a minute from their median,
it dates frames by the median. It polls the voters each minute, and each second while it disagrees with them or its clock has just leapt.

**Wrong guesses.** The steady clock alone is not enough: it stands still while all the machines are suspended, and the leader would then overrule a clock that had rightly leapt ahead. So a leap forward is believed until the next poll.
Adding that leap to every reading was wrong too: when a slow leader was put right, it would have run ahead by as much. A leap takes a reading no further than the leader's own clock.

**Tests.** `TestOneWrongClockMakesNoReadFromATimeSkipEntries` and `TestALeaderElectedWithAClockFarAheadMisleadsNoReadFromATime` fail without it. The first case, and its form with a quiet log, each held in three runs of three.
The simulator's oracle still takes the frames' dates as given, so it would not see this bug.

**Cost.** One field in a vote, and one message to each voter a minute. Of two readings that disagree the later counts, so with only two voters in reach one that is ahead dates the frames, whichever leads.

**What is left.** A majority that is over an hour behind, in a log that has been quiet for that long, still causes the skip. That lasts up to a minute after the others are put right, if the leader is not.
A clock that leaps far ahead while it leads is believed until a poll is answered, which takes a round trip or up to a second. An append in that time still raises the index's bound for good. Searches may then start too early, and skip nothing: see `TestAClockThatLeapsAheadAsItLeadsMisleadsNoReadFromATime`.

## The steady clocks as a second witness

2027-01-10. Two of the cases that were left are fixed.

**A leader's clock leaps ahead** (`retention/date.go`). It may be wrong, or every machine may have been suspended. The leader no longer guesses. It drops its readings, polls at once, and seals no writes until a majority's clocks agree,
or for 400 ms at most. That is one round trip, after a leap of over a minute. The wait was rejected above because any writer with a wrong clock would cause it. This one depends only on the leader's own clock.
The rule that carried a leap into the old readings is gone.

**Most clocks are set back in a quiet log** (`reckon` in `state/clock.go`). The bound on believable dates moved only with frames, by 100 ms each, so it fell behind in a quiet log.
Each milestone now moves it by the [uptime](../removal/t-commit-2-clocks-that-were-behind.md#two-measures-of-age) that has passed, and there is one every ten minutes, well within the hour's allowance. Old milestones do not move it, so old frames replay as they did.

**What is left, and why.** At a log's beginning, or after a stop, two worlds write the same bytes. In one the voters are two hours behind and the writer is right. In the other the voters are right and the writer is two hours ahead.
The manual promises opposite searches for them. None of these was built.

| option | why not |
| --- | --- |
| Refuse a batch that is dated over an hour ahead, as Kafka 4 does | It is the only full cure. But the manual allows any dates, so programs that date records ahead would fail at the upgrade. And one bad time server would stop every append, so promise 5 would rest on wall clocks. It suits a topic's own setting. |
| Index every date as it is | Nothing is hidden, but one entry that is dated in microseconds makes every later search of the whole log start there, for all users and for good. |
| Remember the disbelieved stretches, and believe them once the clocks have leapt as far | A stop looks just like such a leap, so after one a wrong writer would mislead searches. And they are hidden for as long as the clocks are wrong. |

**A trap.** The milestone's own time, or its frame's date, looks like the natural bound. Both can be a year ahead while one of two voters in reach is, and the bound never falls. So only the uptime moves it.

**Tests.** `TestAClockThatLeapsAheadAsItLeadsMisleadsNoReadFromATime` is unmarked, and `TestClocksThatAllLeapAheadHideNoEntryAndHoldUpNone` guards the other side.
`TestClocksThatAreSetBackInAQuietLogMakeNoRightDateLookFalse` covers the bound, which the simulator's oracle follows too. `TestClocksThatAreBehindFromTheStartHideNoEntry` shows what is left, and is expected to fail.

**Cost.** One field in state 7, and two comparisons in each turn. A leader's steady clock that runs fast widens the bound for good, which can only make a search start earlier.

## Hindsight

2027-01-10. The third of those options is now built (`logclock/hindsight.go`), since the skip was for good: putting the clocks right did not bring the entries back.

The objection was that a stop looks like a leap, so that a wrong writer would then mislead searches. That holds if a search begins at the first disbelieved entry, which may be a year back.
But such an entry counts as of its saving, and was at most so far ahead. So the search need only begin that much earlier, and every door already holds back what precedes the time.
A writer that is two hours ahead thus costs later searches up to two hours of reading, only after a stop of an hour, and only for the times that it wrote at.

**It does not cure the time while the clocks are still wrong,** for the reason above: two worlds write the same bytes. `TestClocksThatAreStillBehindHideNoEntry` is marked for that.
An operator who would rather have appends refused then can set `log.message.timestamp.after.max.ms` for topics.

**Cost.** 80 bytes in the state from format 9, and one comparison for each frame and each batch. `TestClocksThatAreBehindFromTheStartHideNoEntry` is unmarked, and fails without it.
