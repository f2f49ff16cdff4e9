# edges-1: an edge answered without what was confirmed before it started

**Found by** [the black-box check](../../reviews/a-pass-on-six-cores.md), in `edges`: a plain read ended 172 entries short (P6).

**Repeated** on real processes. A relay is frozen while 40 entries are confirmed and an edge starts. Then the relay thaws while the replicas pause. One try of five was 40 short. None of five was without the freeze, and none of five with the fix.

**Cause.** A relay answers once its log reaches the answer to a linearizable read that began with its run. An edge made that read too, but ignored the answer, and served from any source that answered.

**Fix.** An edge keeps that position, and opens a tunnel only to a source whose beacon has reached it (`Node.CaughtUpSource`). To wait only once would not do, since a later source can be staler than the first.
It compares positions, not counts of entries, so erasures and cursors' moves count too.

**Test.** `TestAnEdgeAnswersWithAllThatWasConfirmedBeforeItStarted`, at the first source and at a later one. The second case at first passed without the fix: a relay that hears of commits and gets no frames soon calls itself unfit. So the test delays the news too.
The simulator's own checks were not taught this.

**Cost.** No change of protocol or format. An edge's first answer came after 0.28 to 0.42 s, against 0.16 to 0.35. Like a relay, one that starts while no leader has a majority answers nothing.
