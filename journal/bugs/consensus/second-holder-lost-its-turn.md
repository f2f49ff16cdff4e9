# A second holder lost its turn behind a useless first

**How it showed.** Seed 184 of `holder-behind-a-slow-link`, at one commit, lost an acknowledged entry while a sound holder of it was connected.

**Cause.** The slow holder led, delivered nothing, and was trusted for nearly three seconds. The sound holder came back and stood, and was
turned down for that leader's sake. Its wait as a better log ran out meanwhile. When the others at last distrusted the leader, one of them won at once.

**Fix** (`keepTurnOf` in `raft/standing.go`). While the leader is one that has been a sole holder in this stall, each such refusal begins the
candidate's wait again.

**Test.** `TestABetterLogKeepsItsTurnWhileASoleHolderLeads`. With only this change, that seed passed at that commit. Later commits draw other luck from it.

**Cost.** Up to 0.6 s more before an unconfirmed election, after such a leader has failed.
