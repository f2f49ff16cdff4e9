# t-go-8: a refused HTTP append binds its cursor

2027-01-09. **Open.** Found by an independent test of the Go client and HTTP.

**How it showed.** An append with a cursor's first move got 412. The cursor was then refused to readers of other streams. Nothing is skipped or lost.

**Cause.** The door [binds](C20-workers-with-different-streams.md) in a request of its own, before the append.

**To try.** No fix has been built. Bind in the move's own command, which needs a new format for appends. To bind after the append would let a worker with other streams move the cursor in between.

**Test.** `TestARefusedAppendBindsNoCursor`.
