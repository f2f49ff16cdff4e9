# t-commit-2: clocks that were behind for a moment made retention delete everything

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
