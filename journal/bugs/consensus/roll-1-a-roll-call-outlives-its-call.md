# roll-1: a refused removal's roll call serves the next one

**Current.** Each call has a roll call of its own, so no answer from before a removal was asked for can let it through.

2027-01-09. Fixed. Found by an independent test of [the roll call](t-core-1-a-removal-beside-a-silent-voter.md), on real processes.

**How it shows.** Of three voters one is paused, and the removal of another is rightly refused. The first runs for 1.5 s and is paused again. The removal is repeated, and is logged.
Two connected replicas then save nothing until the third is back: 4 of 4 runs. With 3 s between them, all of 8 removals were refused.

**Cause.** A roll call lasts 2.4 s, whatever becomes of the call that began it. The voter answered the first one while it ran.

**Fix.** The leader forgets a roll call as soon as no majority of its voters is audible, which is when it refuses the change. It does so whether or not the call is still asking.
To clear it in `change` was proposed, but a learner's promotion that is refused at each turn would then void an operator's roll call for ever.

**What is left.** If a call is abandoned between its two tries while the voters answer, its roll call can still serve another within 2.4 s.

**Cost.** None in speed, format or protocol.

**Test.** `TestARefusedRemovalsRollCallServesNoOther`, which was marked.

`TestAnAbandonedRemovalsRollCallServesNoOther` shows what is still open, and is expected to fail.

## A roll call for each call

2027-01-10. The leader could not tell a second try from a new call. Now the client draws a number for the call, and the leader keeps a roll call for each number. One roll call that each new number replaced would be simpler,
but two operators, or an operator and a promotion, would then void each other's for ever. The marked test passes. It costs a field in the message, and a list that empties within 2.4 s.
