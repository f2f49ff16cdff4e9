# t-go-8: a refused HTTP append binds its cursor

2027-01-09. Fixed. Found by an independent test of the Go client and HTTP.

**How it showed.** An append with a cursor's first move got 412. The cursor was then refused to readers of other streams. Nothing is skipped or lost.

**Cause.** The door [binds](C20-workers-with-different-streams.md) in a request of its own, before the append.

**Fix.** A move carries its selection, and binds as it is applied. The rider's flag for a transaction has a second bit, which no earlier release wrote, so old frames and digests are unchanged.
To bind after the append would let a worker with other streams move the cursor in between. Go's `Process` still binds first, on purpose: that keeps a second handler from running at all.

**Test.** `TestARefusedAppendBindsNoCursor` was marked. It now also races two first moves.

**A changed test.** `TestARetryOfASavedFirstMoveIsNeverRefused` wanted 504 from a door with no leader, which was the answer of the separate request. Any other keyed append gets 503 there, and docs/http.md says that this speaks only for that request.
It is now `TestARetryOfASavedFirstMoveIsAnsweredLikeAnyOther`, and requires 503 of both. The rest is unchanged.

**Cost.** Up to ten bytes in a first move, which takes one write less.
