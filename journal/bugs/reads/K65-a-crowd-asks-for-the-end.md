# K65: among 100,000 readers, asking for the end took 16 s

**Found by** [a run on many machines](../../decisions/reads/a-crowd-in-trouble.md#faults). It was not staged again at that size. One reader of such a crowd, in virtual time, showed two causes that fit.

**A late answer was thrown away: fixed.** After 1.5 s, then 3 and then 6, a client asks another relay, and it ignored the earlier ones. Relays that took 3.5 s cost 8.1, and 6.5 cost 17.1.
Any try's answer now ends an `End`. Each was sent after the call began, so each is linearizable. Those cases take 3.5 and 8.1 s, since an unused connection is closed after 5.
The test is `TestALateAnswerToAnEarlierTryEndsAQuestion`. Catalogs were left alone, since their later pages count on the node that gave the first.

**The ration of dials: open.** After 20 s of silence a reader waited 6.4 s before it asked anyone (`TestACrowdsQuestionIsAnsweredSoonAfterALongSilence`). Without the ration that crowd had a storm from the start, so it stays.
