# Wasted elections, and logs that nobody fetched

2027-01-08

## The problem

A dozen known outages were each put down to an outsider that leads, and each entry ended "no fix was tried", since a shorter patience would depose sound leaders and a shorter wait would risk data.
Their tests replay one seed, and most of those no longer showed anything, which proves nothing. So each plan was run under 100 to 1,000 seeds, and the failures were read together. No timer had to change.

## What was found

Each figure is with the changes above it. They are in virtual time.

| cause | change | before | after |
| --- | --- | --- | --- |
| **Restarted voters never let a rival stand first.** A candidate waits for rivals to which it has granted a pre-vote that counts, and a restarted replica's counts only when its grace period ends. Under strict recovery that is never. But an election by all needs no grace period, and any second candidate spoils it. | A trial that is won by all, or on the operator's word, counts every pre-vote (`hasBacked`). | At 150 ms, 20 foundings and 20 power cuts took 238 elections. [H31](../../bugs/consensus/H31-two-outsiders-and-a-gateway.md) missed in 54 of 200 seeds. | 40 elections; 1 of 200 |
| Rivals were counted once, and one that booted later was missed. | They are counted for as long as the trial waits. | 1 of 200 | 2 of 1,000 |
| After a failed election, the pre-votes of its term still made the best log wait for three rivals. | A new term forgets them. | 2 of 1,000 | 0 of 1,000, at most 4.6 s |
| **A better log was not fetched** while a Proven majority was in touch, though one of those was the flapping holder. The voters then waited out the whole period for it, and resumed without its frames. | Only sound replicas count for that, and after a grace period nobody does. | [H49](../../bugs/consensus/H49-a-flapping-leader-with-the-best-log.md): 4 of 150 | 3 of 150 |
| One lost request for a loan cost 1.2 s, which is the whole wait. | On a link that loses messages it is repeated after about 80 ms, unless bytes are arriving. By itself this gained nothing (5 of 150), since no loan was asked for. | 3 of 150 | 5 of 400 |
| **A follower's own lag excused its leader.** It took the frames that it lacked for a queue ahead of its probes, though it was out of the leader's cache and was being sent none. | It then goes by the leader's commit (`settled`). | [H50](../../bugs/consensus/H50-one-snapshot-after-another.md): 1 of 100 | 0 of 100. That seed resumes in 1.0 s. |
| **On slow disks a second candidate overtook the first,** with a later term, while that was saving its vote. | Nobody stands while its own disk is saving a term. | With syncs of 400 ms, 40 failovers had 86 candidates in 0.6 s. With 1.2 s, 20 of 100 took over 15 s. | 43. Then 13 of 100, and 18 after a reshuffle, so no gain is shown there. |
| **A starved leader passed for near.** One that stops for 75 ms in each 100 echoes only the latest peer status when it wakes, so its median round trip stayed about at the limit. | Each replica measures its own stalls, and tells the others (`health/stalls.go`). | Kept for all 6 s of the model's run | Replaced within 2 s |

The first was the most ordinary: every power cut, and every founding, between distant sites. The fourth protects data too, since frames that are fetched cannot be dropped.

The limits for a stall are high, 60 ms for 60% of the time, because an overloaded leader's turns are long too, and its successor's would be no shorter. To use a higher quantile of the round trips was rejected for that reason, and not tried.

Two plans missed under no seed, before or after, so their cure is less sure:

- [H51](../../bugs/consensus/H51-a-lossy-replica-wins-twice.md). In 2,000 seeds of a plan that aims at it, the longest pause fell from 4.3 to 3.2 s, and the 17th longest from 3.3 to 2.2. Under seeds 187 and 457 of its own plan the lossy replica still wins twice, in 2.8 s.
- A leader whose link carries most of the load passed 40 seeds, where 3 of 12 once missed. It is replaced in 35, and kept in the rest. The new write path had cured that.

## Wrong guesses

- H31 had been put down to two terms of patience. Those cost 2.3 s, as they still do. The second that was missing went on two split votes before either outsider led.
- H50 had been put down to the wait for a snapshot, which lasted 15 to 100 ms of each half second.
- A repeat after a fixed 80 ms gave 0 misses of 150 for H49, and with two round trips added it kept step with the flapping link. It is now drawn at random. Over 400 seeds the gain is smaller than those 150 suggested.

## What is left

- **H49,** in about 1 seed of 80. The link lets few loans through, so the voters wait their whole 2 s for the better log, which must not be shortened. With the deposal that passes the 3 s of the check of steadiness. Promise 5 held in all 400.
- **Through a relay at 150 ms,** 1 of 300. The relay took 0.6 s to hear of the new leader after it had heard of the term.
- **Syncs of 1.2 s.** An undisturbed election takes 10 to 14 s there. In the misses a voter stood just before the last vote was saved, when too few disks were busy to count as a slow majority. To wait longer would cost promise 5 whenever the disks recover.
- **A follower that is hundreds of windows behind,** 13 of 100. It gets two frames for each flush. Production's cache holds at most twelve windows, so a rule for that would never run there, and none was written.
- **A leader whose clock runs at a tenth,** 1 of 600, and **[H47](../../bugs/consensus/H47-small-frames-that-always-need-repair.md),** 1 of 400. Neither was traced.
- **The retries of a large append.** Its client moves on every 0.6 s, and so hands it to all five nodes. To back off would slow the way past two broken nodes.
- **A light writer behind backlogs,** with tiny limits, 1 of 400 as before.

On real processes the rounds `slow`, `distant` and `crowded` each held once, on four cores, with longest pauses of 1.5, 4.2 and 3.7 s, and no election in the last. They failed only now and then before, so they stay listed.
