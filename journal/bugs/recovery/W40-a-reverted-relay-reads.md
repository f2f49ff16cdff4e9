# W40: a reverted relay answered a linearizable read from an old confirmation

2027-01-05

**How it showed.** As in [L56](L56-a-reverted-relay.md), but the late message was the answer to a `ReadQuery`. The reverted relay gave the same number to a new query, took the old answer for it, and
served a linearizable read without an append that had been acknowledged meanwhile.

**Fix** (`raft/read.go`). A relay or gateway numbers each query with the time, in nanoseconds, and ignores an answer to one that it does not remember. A source only copies that number, whatever its release.
An answer that is older than the last 16,384 queries is taken on trust, so that no flood of reads can starve.

**Test.** `TestARevertedRelayTakesNoForgottenAnswerForANewRead` failed before.

**Cost.** About five bytes in each query and answer, and up to 256 KB at a relay.

**Review.** See [L56](L56-a-reverted-relay.md). Tickets are only compared, never counted, so the gaps between them do no harm.
