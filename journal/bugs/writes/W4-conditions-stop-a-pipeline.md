# W4: a refused condition did not stop the appends behind it

**How it showed.** A writer submitted three appends, on offsets 0, 1 and 2, just after a rival had saved one entry. The first was
refused, and the other two were saved.

**Cause.** The log refused those as a gap, and the client sent them again one number up. The rival's entry had made their conditions true.

**Fix.** `Submit` chains each conditional append to those ahead of it that share a stream with its conditions (`caller/chain.go`). If one
fails, the rest are refused for the same reason. An append stays in the chain until its callback begins, so one that waited for room is
stopped too, and a retry from the callback is not stopped by it ([but may be by another](H56-retries-that-stop-each-other.md)).

**Tests.** `TestARefusedConditionStopsTheAppendsBehindIt`, `caller/chain_test.go`, and the planted bug `conditions-do-not-stop`.

**Cost.** An allocation for each conditional append. One that is behind an unknown outcome is refused, though its condition might have held.

**Review.** An independent review read the chain against timeouts, tries in doubt and renumbering, and found no way past it for
numbered appends.
A later test did: [W52](W52-a-chain-kept-only-its-last-link.md).
