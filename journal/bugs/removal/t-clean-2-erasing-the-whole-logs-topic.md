# t-clean-2: `erase _all` succeeded and erased nothing

**Found by** an independent test of cleaning and erasure, in plain use.

**How it showed.** `erase _all --key K` said that the bytes had left every replica. A Kafka consumer of `_all` still got the record.

**Cause.** The state describes `_all` as a topic with one partition, so the name passed as known. The search then read an empty stream of that name.

**Fix.** An erasure takes `_all` for a stream's name, and refuses it with the reason if no such stream has had an entry.

**A wrong guess.** The first fix refused the name outright. But Go and HTTP can append to a stream called `_all`, which could then never have been erased. `--all` had always failed for it, and now works.

**Tests.** `TestAKeyARangeAndAStreamAreErased`, `TestAStreamThatIsNamedLikeTheWholeLogIsErased`. It costs nothing.
