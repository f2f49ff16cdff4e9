# H25: H22's fix slowed a follower that a majority needed

**How it showed.** In the simulator, between distant sites, appends took over 5 s to resume.

**Cause.** The follower dropped frames that came before their files were allocated.

**Fix.** It holds them until the files are there.

**Test.** `TestAFollowerWithAShortLogCatchesUpInTime` fails without it.

[H1](../storage/H1-full-disks.md#h25-a-rationed-follower-that-a-majority-needs) has the cost.
