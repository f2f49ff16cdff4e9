# H7: one slow append deposed a sound leader

2027-01-05

**How it showed.** On links that were all slow, an append that needed over 2.8 s set off an election. So did one of under 1 MiB that needed over 0.6 s.

**Cause.** A follower could not tell a slow leader from a slow network, so it gave a transfer a fixed time. No fixed time or rate can serve both:
pulses are small, and so two runs that differ only in the speed of the links between followers look the same to them. Promise 5 needs an election
in one, and steadiness forbids it in the other.

**Fix.** The follower measures (`raft/race.go`). While one message has been arriving for 150 ms and its probes go unanswered, it sends each other follower
twice the bytes that the leader's link carries in 200 ms and four round trips. Unless a majority has them in that time, arriving bytes count as service,
without limit. Otherwise the old rules apply.

**Tests.** `TestAnAppendThatTakesSecondsToSendDeposesNobody`, and the scenario `one-entry-on-slow-links`, which failed in all of 10 seeds before.
`large-append-at-a-slow-leader` shows that a leader whose links alone are slow is still replaced.

**Cost.** Two messages and a field of the heartbeat, in protocol 7. While such a transfer lasts, each link between followers carries two fifths as much as the
leader's does, and up to as much between distant sites. A leader whose links are over half as fast as the rest is kept. A shaper whose burst is larger than
the ballast makes the followers' links look fast, and the old rules then apply.

**Review.** An independent review found that the fix had brought a miss of promise 5. When a majority's links recovered and the leader's did not, the old verdict stood for 2 s,
and the leader then got its whole patience afresh. With a second outsider that missed 5 s in 4 of 80 seeds (30 ms between sites, syncs of 40 ms), where `373dcb2` missed none.
Now the race is run every second, and a follower that wins it takes back the time that it had spared. None of those 80 miss, and the median resumption fell from 2.8 s to 1.4 s.
That doubled the ballast. At 150 ms a race takes too long for this to be enough: the misses fell from 8 of 300 to [2](H7-what-is-left.md).
The test is `TestALeaderIsNotSparedLongAfterTheOtherLinksRecover`. Leaders that lost every acknowledgement or result, or whose disk hung, were still replaced on slow links.
