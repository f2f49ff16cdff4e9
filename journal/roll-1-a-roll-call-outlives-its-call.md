# roll-1: a refused removal's roll call serves the next one

2027-01-09. Open. Found by an independent test of [the roll call](t-core-1-a-removal-beside-a-silent-voter.md), on real processes.

**How it shows.** Of three voters one is paused, and the removal of another is rightly refused. The first runs for 1.5 s and is paused again. The removal is repeated, and is logged.
Two connected replicas then save nothing until the third is back: 4 of 4 runs. With 3 s between them, all of 8 removals were refused.

**Cause.** A roll call lasts 2.4 s, whatever becomes of the call that began it. The voter answered the first one while it ran.

**Proposed fix,** untried. `change` in raft/membership.go forgets the roll call when it refuses. That leaves one whose call timed out.

**Test.** `TestARefusedRemovalsRollCallServesNoOther`, marked.
