# t-clean-7: no erasure by HTTP could take more than 5 s

**Found** while the test of [t-clean-3](t-clean-3-a-refused-erasure-had-erased.md) was written. It came with [tickets](../../decisions/writes/tickets.md), and was never released.

**How it showed.** An erasure of many ranges stopped after 5 s with "this request was held up". One whose search, or wait for a transaction, takes that long could never succeed.
And an `?all` that really was held up made its trim, which needs no ticket, before it was refused.

**Cause.** The door drops a write with a ticket if its request is over 5 s old. That rule was made for requests of one write.

**Fix.** An erasure is judged by its age when it learns the streams' ends, since all its writes name offsets before those. A wait for a transaction renews it, because a client that has hung up ends that wait.

**Tests.** `TestAnErasureMayTakeLongerThanARequestMayBeHeldUp`, `TestAnErasureThatIsHeldUpBeforeItFindsTheEndDoesNothing`. It costs nothing.
