# H7: a Kafka retry waited for a later frame than its original

**How it showed.** Producers with short timeouts missed promise 5 although commits took well under 5 s.

**Cause.** Such a producer hangs up and sends its batch again, several times in one slow commit. A retry that came before the commit joined the newest round, behind other
writers' frames, and timed out in its turn. Only the one after that was answered from the state. That added a whole timeout and a back-off to the commit.

**Fix.** The leader answers such a retry as soon as its original is committed and applied (`replica/repeats.go`). What is left is the back-off, in which the client has no request open
that any server could answer. A commit that takes 5 s misses the promise at every door.

Eight franz-go producers with the advised settings wrote through five replicas whose syncs took 400 ms. They heard of a commit up to 0.65 s after a consumer had the record, and now up to
0.07 s after. Their longest pause fell from 4.5 s to 4.0, and the usual one from about 3.6 s to 2.6.

**Test.** `TestAKafkaRetryIsAnsweredAsSoonAsItsOriginalCommits`.

**Cost.** While retries wait, the leader applies each commit at once, and looks up as many as 1,024 rows.

**Review.** An independent review found that a leader which was cut off gave that early answer to a copy of franz-go's number 0, although its successor might have saved a later batch, which
shows that the copy is [no retry](../kafka/L1-producer-starts-again.md). Such a batch now also waits until the leader is confirmed, as a linearizable read does. That costs a round trip and no sync
(`TestALeaderThatIsCutOffDoesNotCallFranzGosNumberZeroSaved`).
