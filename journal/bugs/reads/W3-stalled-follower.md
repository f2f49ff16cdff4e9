# W3: a follower that had stopped copying kept its readers

2027-01-05

**How it showed.** With its disk full or hung, a follower gave Kafka consumers empty fetches and a frozen high watermark, kept
HTTP followers waiting in silence, and said 200 at `/readyz`.

**Cause.** Each door asked only whether the replica hears a leader, and heartbeats need no disk.

**Fix.** A follower is stalled if it lacks something that it knows to be committed, and has either copied nothing for 2 s or
lacked it for 10 s. It says so in its pongs and catalogs. Then `/readyz` is 503, `/v1/follow` ends with a problem, a fetch gets
NOT_LEADER_OR_FOLLOWER, and the Go client prefers even the leader. One that is a little behind and moving keeps its readers.

**Test.** `TestAFollowerThatHasStoppedCopyingSendsItsReadersAway` in test/kafka.

**Cost.** A flag in two messages of protocol 6. Under an overload that leaves every follower 10 s behind, readers move to the
leader.

**Review.** An independent review saw it hold with a hung disk too, at `/readyz`, `/v1/follow` and Kafka's door. It found that the bug survived
one step further on. A relay whose `follow` named the stalled follower stayed level with it, and so took itself to be current for as long as
the test waited, which was two minutes. A stalled follower's beacon now names no leader, so the relay takes another source.
`TestARelayLeavesThePreferredSourceOnceThatHasStoppedCopying` shows it.
