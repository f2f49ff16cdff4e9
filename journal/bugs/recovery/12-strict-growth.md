# `strict_recovery` forked after growth from three to five

Found at a6f969f, and fixed in 351f09f.

**How it showed.** A cluster grew while one replica was down. The other two founders were rolled back, and the three held an election by all under
their old membership.

**Cause.** To them that was an ordinary restart of a cluster of three.

**Fix.** The fifth voter [stays a learner](../../decisions/recovery/evidence-of-a-commit.md#growing-from-three-to-five) until every voter has heard of the fourth. The
[anchor](../consensus/L7-old-membership.md) came later, for the cases that this left.

**Test.** The scenario `strict-growth`.

**Cost.** A cluster cannot finish growing while a voter is down.

**Review.** The first two plans now stop at the growth, which is refused. The scenario that goes on from there passed 10 of 10 seeds.
