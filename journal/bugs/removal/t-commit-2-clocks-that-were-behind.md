# t-commit-2: clocks that were behind for a moment made retention delete everything

**Current.** A record expires only when both the voters' wall clocks and the log's uptime say that it is old, so no setting of the clocks deletes anything.

2027-01-09. Found by an independent test of commits and clocks, on real processes.

**How it showed.** A topic kept records for a week. A majority's clocks were set back by more than that for a few seconds. Once they were right again, 100 records that were 15 s old were deleted.

**Cause.** A leader that found the clocks a minute behind the last milestone logged a new one, which replaced all later ones. That was [meant for clocks that had been ahead](../../decisions/removal/retention-by-a-majoritys-clocks.md), and it dated the whole log by the wrong time.

**Options.** At that moment nobody can tell which reading is the wrong one.

| rule | if they are behind now | if they were ahead before |
| --- | --- | --- |
| Date the log again at once | Records are lost | Right |
| Never | Right | Nothing expires, perhaps for years |
| Date it only in the leader's memory (chosen) | Right | Expiry is late |

**Fix** (`setBack` in retention/calendar.go). No milestone is logged that is earlier than the last. The leader keeps such dates in memory, and forgets them when the clocks have caught up. It expires by them only once its own
steady clock has also seen the whole retention pass, so clocks that are put right in steps delete nothing. After a day under one leader the new time is logged as before. No command or format changed.

**Tests.** `TestClocksThatAreBehindForAWhileDeleteNothing` fails without it. `TestClocksThatWereOnceAheadKeepNothingForEver` guards the other side.

**Cost.** After clocks were ahead, each new leader counts ages from its own start, and tombstones wait, until one leader has lasted a day.

**What is left.** A majority that is behind for over a day, or is ahead, still ages records. So does one that is behind but not behind the last milestone, for the records that are saved meanwhile.
Marked tests show each: `TestClocksThatAreAheadForAWhileDeleteNothing`, `TestClocksThatAreBehindForOverADayAgeNothing`, `TestRecordsThatAreSavedWhileClocksAreBehindLastTheirTime`.

## Two measures of age

2027-01-10. All three cases had one cause: the wall clocks were the only witness, and one bad time server sets them all. The steady clocks are a second witness that nobody sets.

**Fix.** Each milestone also has the log's *uptime*, which leaders add up on their steady clocks (`retention/uptime.go`). An entry is old only if it is old by both (`Milestones.Ago`).
Tombstones, `delete_old` and the archive's terms ask the same function. A steady clock that leaps removes nothing either, since the wall clocks then hold expiry back.

`setBack` is gone. When the clocks go back, the later milestones take the new time and keep their uptimes. If the clocks were ahead, nothing is pinned. If they are behind, the uptime alone decides once they are put right, and it is exact.

| option | why not, or why |
| --- | --- |
| The log's age, from frames | It needs frames, so a quiet log would expire nothing. |
| Only the leader counts, and logs a milestone each 32nd of the retention | Each election would lose up to that 32nd. Not built. |
| Each replica keeps the highest count that it has had | Unsound, by reasoning. A restarted leader logs a lower count, and a successor with a higher one would age that leader's entries by the difference. |
| Each follower counts from when it applied the last milestone | Chosen. That is never too much, and an election loses one commit's time. |
| Supersede milestones that are later than a new one, as before | It throws their uptimes away, so a brief step back would keep everything for a whole retention more. |
| Start old milestones at an uptime of 0 | The upgrade would make every record young, and so double what the disks hold. Their times stand for their uptimes instead. |

**A wrong first version.** A deposed leader took its own last milestone for a new one, and counted again from then. It now notes each one as it applies it. `TestElectionsDoNotPutOffExpiry` goes round all the voters.

**Tests.** The three marked tests are unmarked. The one about a day called the deleted code, so it is now in `state/milestones_test.go`, where it also requires expiry on time.
The simulator's judge excused a majority's wrong clocks. It now does so only in a run where a steady clock was hastened too. The scenario `every-clock-wrong` catches the planted bug `age-by-wall-clocks-alone`.

**Cost.** Command 144, and an uptime in each milestone of state 7. An idle log takes one frame of 4 KiB every five or ten minutes. Downtime does not count, and a restarted leader loses the time since the last milestone,
so records stay longer by that much. An upgrade loses the time for which the log had been idle.

**What is left.** Wall clocks that are ahead together with a leader's steady clock that runs fast can still age records, by the lesser of the two errors.
