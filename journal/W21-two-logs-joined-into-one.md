# W21: a forced restart joined two logs into one, or crashed

2027-01-05

**How it showed.** In the [rescue stories](rescue-stories.md), in about one of ten that had a leader reverted with its memory. `force-restart` went on from the committed frames with the reverted leader's later ones.
Mostly their indexes did not fit, and it panicked. If they did, it kept a log that no leader had written, and said nothing.

**Cause.** A frame names only the mark that it follows. The last frame's digest was compared, but only if the survivor had it whole and before any damage.

**Fix** (`rescue/joining.go`). A survivor adds nothing once any frame of its own differs from the log so far, or from the state that the log goes on from.
If damage hides that and the state refuses a frame, the log is followed again without it, and that is `DAMAGE`.
If a frame in doubt stands in for one that the next survivor has lost, it is listed as `DOUBTED`. A frame without entries is also checked against the entry before it.

**Tests.** The stories that `TestStories` lists under W21.

**Cost.** Each time that another survivor takes over, it reads the frames that were added meanwhile.

**What is left.** If damage has destroyed every frame in which a disk differs, and its later ones fit, it has the same bytes as a sound disk with that damage. Its tail is then kept as uncertain.
That is [L13](L13-unwitnessed-rollback.md). A frame of the other side of a fork that stands in for a lost one is now [reported](L28-two-sides-joined.md).
`TestDamageJoinsNoTailOfARevertedLeaderToTheCommittedLog` is expected to fail: the tail is kept, though there the join is reported too.
