# t-commit-1: a leader whose clock was behind made reads from a time skip entries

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
