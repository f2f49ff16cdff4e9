# L9: a replica restored from when it was alone elects itself

**How it showed.** A cluster grew from one replica to five, and the first was restored from an early backup. It heard nobody for 300 ms,
elected itself in a term that had been used, and acknowledged an append at an index that was taken. It then rejoined, and nothing told.

**The cause.** A sole voter needs no vote, and it called on nobody that its log did not name. The simulator had found this, and the fault had
been taken out as a misjudgement.

**The fix.** The [anchor](../consensus/L7-old-membership.md) gives a restored disk away. For a machine that is rolled back whole, a restarted sole voter calls on
every member in its config that it does not know to be removed, and votes only once it has heard them all (`raft/alone.go`). It also leaps terms, so
that a fork which it still causes is seen. The simulator draws the fault again.

**The tests.** The scenario `sole-voter-restored`, a third of the seeds with one replica, and the planted bug `sole-voter-hears-nobody`.

**The cost.** A sole voter whose config lists a member that is down waits, and says why. Each restart of a cluster of one uses about 8,000 terms.

**Review.** An independent review found no fault. A machine whose config is rolled back with it knows of nobody, which is the README's exception.
