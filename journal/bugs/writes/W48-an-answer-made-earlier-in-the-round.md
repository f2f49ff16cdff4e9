# W48: the checker took an answer for later than it was

2027-01-05

**How it showed.** `tideline sim --mistakes --seed 505175` broke "a reverted replica stops at the first message from one that knows better".
A frozen leader thawed, and read several of a proxy's forwards in one round. The proxy had been reverted over the last of them.

**Cause.** The checker was wrong. The leader made its first answer before it read the forgotten forward, so that answer could not echo it. But all of a round's envelopes have one time,
and the checker took them all for later. The replica stopped at the leader's next envelope.

**Fix** (`sim/memory.go`). If the round had an earlier envelope from the same peer, its envelopes to that peer are judged by what they echo. Those of any later round must stop the run whatever they echo, as before.
In one way the check is stricter: any forgotten stamp among an envelope's echoes must now stop the run, where only the echo of a pulse was looked at. The replica is unchanged.

**Test.** `TestAnAnswerMadeBeforeTheForgottenEnvelopeWasReadStopsNobody` is that seed, which failed before.

**Cost.** None.

**Review.** An independent review [found the change fair](../../reviews/changed-tests.md#the-checks-of-a-reverted-run), and slightly wide within that one round. It catches a planted bug in the same seeds as before.
