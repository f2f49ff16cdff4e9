# b-clean-1: a follower whose clock is ahead can date a right leader's frames

2027-01-09. **Open.** Found by an independent test of [the fix that caused it](t-commit-1-a-leader-with-a-wrong-date.md), on real processes.

**How it showed.** One follower of three voters was a year ahead. The other was down for five seconds, and one entry was appended meanwhile. After the clock was put right, a writer dated an entry a day ahead.
A read of the whole log from a later time then began at that entry, also after a restart. It did so in three runs of three, and in none of three with 59dc9c7f. No entry was skipped.

**Cause.** Of two readings `Keeper.Date` takes the later. The index's bound on believable times, `clock.birth`, follows that date and never falls.

**To try.** No fix has been built. Let a milestone lower the bound, by a new command.

**Rejected, on paper.** To let the leader win a tie brings back the skips under a leader that is behind, which are worse. To keep an absent voter's last reading does not help after an election.

**Test.** `TestAFollowerThatIsAheadWhileTheOtherIsAwayMisleadsNoReadFromATime`.
