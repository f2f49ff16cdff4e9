# b-clean-1: a follower whose clock is ahead can date a right leader's frames

2027-01-09. Fixed. Found by an independent test of [the fix that caused it](../reads/t-commit-1-a-leader-with-a-wrong-date.md), on real processes.

**How it showed.** One follower of three voters was a year ahead. The other was down for five seconds, and one entry was appended meanwhile. After the clock was put right, a writer dated an entry a day ahead.
A read of the whole log from a later time then began at that entry, also after a restart. It did so in three runs of three, and in none of three with 59dc9c7f. No entry was skipped.

**Cause.** Of two readings `Keeper.Date` takes the later. The index's bound on believable times, `clock.birth`, follows that date and never falls.

**Fix.** The later clock still wins a tie, but the leader logs `DoubtDates` ahead of any append that it dates so, and again when the tie ends. The state keeps the bound from before, and goes back to it. That outlasts elections and restarts.

| option (the others by reasoning) | why not |
| --- | --- |
| Let any milestone lower the bound | A majority that is behind would then cause skips in a busy log too. |
| Let the leader win a tie | That brings back the skips under a leader that is behind. |
| Keep an absent voter's last reading | It does not help after an election. |

**Test.** `TestAFollowerThatIsAheadWhileTheOtherIsAwayMisleadsNoReadFromATime` was marked. The simulator's oracle follows the new command.

**Cost.** Command 225, two fields in state 6, and a frame at each end of a tie.

**Left.** An entry that is dated ahead during the tie is believed. Nobody can then tell which of the two clocks is right.
