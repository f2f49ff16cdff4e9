# H7: a slow outsider won between distant sites

2027-01-05

**How it showed.** With 150 ms between sites and all five restarted, two outsiders with the best logs were 400 ms further away still,
and served nobody. Promise 5 was missed in 20 of 200 seeds. With other delays it was missed now and then.

**Causes and fixes.** No wait for a better log was shortened. The last column is with that rule missing, as the others were added.

| what wasted the time | the rule now | failed seeds |
| --- | --- | --- |
| A new leader began by sending only its first frame. Followers that were behind rejected it, which cost a slow round trip. | It begins where each one's pulse says that its log ends. So a better log also arrives sooner. | 15 of 200 at 400 ms, with the third rule missing too |
| Followers gave a leader its full patience, though they would replace it for its distance anyway. | After a stall of 1.2 s, a follower that has the whole log of such a leader distrusts it at once. | 28 of 600 at 400 ms |
| A deposed leader's last writes reached the voters after their candidate had stood, so it lost. | After such a stall, a majority that distrusts its leader takes no more uncommitted frames of that term. | 4 of 400 at 400 ms |
| An outsider that had failed as leader waited less long for its next turn than the sound ones need to stand. | It waits one `TurnDelay` more. (Making all such wait equally long lost their order, which seems to be why seed 5006518 failed.) | 6 of 200 at 80 ms |
| A sound candidate waited for distant rivals with lower IDs to stand first. | After such a stall it waits for them only if their logs are better. | 1 of 1,500 at 400 ms |
| The failed leader never answered the request that had handed over to it, so the retry made its successor hand back. | That retry is refused. | 15 of 40 of its scenario |

**Tests.** `TestAppendsResumeBetweenDistantSitesThoughASlowOutsiderWins`, whose plan is unchanged, now with 200 seeds; `TestAppendsResumeThoughTwoOutsidersLeadInTurn`, for 80 ms, which [still fails rarely](H7-what-is-left.md);
and the scenario `handover-to-a-leader-that-fails`. At 400 ms, 1,500 seeds pass.

**Cost.** A replica that has just failed as leader, and is still the only one that can win, waits one more `TurnDelay`.
A new leader may send a follower some frames that it took since its last pulse. No format changed.
