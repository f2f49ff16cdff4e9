# The exhaustive search saw forks that no run has

2027-01-09. Found by the whole check, at 8cebabb8. **Fixed,** in the search. The consensus code did not change.

**How it showed.** Three tests of `internal/sim/explore` failed. A replica set frames aside with no unconfirmed election, the products missed a state that a plain search reached, and a planted bug was found by the wrong rule.
Two earlier whole checks had been stopped before that package ended, so nobody had seen it.

**Cause.** The search knows a frame by its mark and its indexes, and one frame stands for all that share those. Their true digests differ, since those cover the header's commit position and the commands.
So a follower could hold one stand-in and its leader another. That was always so, and the follower then refused the next frame, silently. [seeds-7's fix](../recovery/seeds-7-a-rival-of-a-committed-frame.md) made it act on the difference.

Beside that, [the new keys](../recovery/S7-a-removed-anchor.md) gave the search's leaders a key where they had had none. Their proofs told followers the commit position, which the search means to withhold.

| tried | one election, one entry and a rollback |
| --- | --- |
| 0290201e | 26,569 products, safe |
| Take the committed tip out of votes | another false alarm, "would commit a wrong frame", after a link to the other stand-in |
| Know frames by their true digests | not finished in 9 minutes of processor time |
| The same, with the commit position taken out of each header | not finished in 13 |
| Give each frame the digest of its identity, which includes its predecessor's, and take the tip out of votes | 82,235 products, safe |
| The same, with no proofs (chosen) | safe. With no entry it has 2,818 products, against 4,354 with proofs and 3,059 at 0290201e |

**Wrong guesses.** That the tip, `admittedAt` or the keys themselves had tripled the states. Hiding each changed almost nothing. Running each commit's search showed which it was.

Since 2027-01-10 [votes carry the commit again, and smaller bounds have proofs](../../reviews/three-checks-made-strict-again.md#the-exhaustive-search).

**What it leaves out.** Frames that differ only in their commands are alike to the search, as before. It reverts no memory, so no correct run has two of those under one mark. The simulator covers that.
