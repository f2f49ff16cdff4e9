# H39: a long append deposes a sound leader

2027-01-05

**How it showed.** In the round `long`, at `e42393b` with seed 12001. Every replica's link carried 100 Mbit/s, and the only load was one append of 7 MB.
About 2.8 s after it was sent, three followers found that the leader saved writes much more slowly than another could. It stepped down, and dropped that frame.
The append ended as unknown, which was true, and the next three were saved. That breaks P82. Nothing was lost.

Two other rounds shared the six cores, but the recorder did not stall. With the cores to itself, the round held under the same seed.

**Cause.** A transfer gets 2.8 s if the followers win [their race](../overload/H7-racing-a-slow-leader.md), and they had no margin to beat. The leader's four copies share its link, so each comes at a quarter of its speed.
A follower had to send twice that to two others, which is the speed of one whole link: a tie. A leader that also waited for a processor lost it. The earlier tests slowed each pair's link by itself, so nothing was shared.
The logs do not record races, so this is inferred from the 2.8 s, and from the same failure in the simulator.

A gap between the parts of the message was the first guess, and was wrong. Stalls of 150 and 400 ms, and freezes of 300 ms, deposed nobody in 54 simulated runs.

**Fix.** While a message of over 1 MiB is arriving from the leader, a follower must send three times its rate. Other races are as they were.

**Tests.** `TestALongAppendDeposesNoLeaderWhoseCopiesShareItsLink` fails without the fix. The round `long` held with it under seed 12001, as it mostly did before.
`TestALongAppendDeposesNoLeaderWhoseLinkIsAsGoodAsAny` plays that round, and must now pass.

**Cost.** Such a race takes half as much ballast again. While it lasts, a leader whose links are over a third as fast as the rest is kept, where it was a half.
With one link to each machine that is two thirds, or less if the follower's three streams share it evenly. A leader that is starved below that is still replaced.
Ballast is at most 4 MiB, so the margin shrinks once one copy comes at over 7 MB a second. The largest append then needs under 2 s.

**Review.** An independent review saw the simulator's test fail without the fix, and compared the two under a load of appends of 2.1 MB, with 60 seeds for each case. Where every machine had 100 Mbit/s
and the leader's links 0.3 or 2.2 MB a second, none missed promise 5. The longest resumption rose from 3.1 s to 3.6 s. Where every machine had 2.8 MB a second, under a quarter of the load,
25 of 120 missed it without the fix and 30 with it. Those links are [full](../overload/H7-full-links.md#what-is-left), which is open.
