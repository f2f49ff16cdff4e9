# W53: three more ways past a failed conditional append

2027-01-06. Fixed. `e42393b` has it.

**How it showed.** An independent test of [W52's fix](W52-a-chain-kept-only-its-last-link.md) found it on real processes, with no fault. A was refused, and C, which counted on it, was saved on top of a rival's entry. Each showed in 10 runs of 10:

1. C went by `AppendBatch`, as the last of a pipeline.
2. The user numbered both, and the rival had saved A's number under the same client ID.
3. The same, with a named ID and the client's own numbers.

**Cause.** `AppendBatch` joined no chain. Nor did the user's own numbers, and a try that was already sent was never stopped. Both relied on the gap that A leaves, and a twin fills that gap.

**Fix** (`caller/chain.go`). All three are chained. A blocking append can be stopped, but stops no other, since nothing can count on it before it returns.
Under a named ID, an append that depends on another is not sent until all before it are answered. Under a retired ID the user's later numbers are still sent:
nothing can be saved under it, and only the log knows whether an earlier process used them.

**Tests.** `TestARefusedConditionStopsABlockingAppendBehindIt` and the script `caller/testdata/twin.txt` fail without the fix. Each of the finder's cases now shows in 0 runs of 10.

**Cost.** Under `Config.ClientID`, conditional appends to one stream go one for each round trip, and other appends queue behind them. Not measured. Issued IDs, the default, keep their pipeline.
An append with the user's own number that is behind a failed one now gets that one's error, and not `ErrSequenceGap`.

**Review.** The fix first let a number that was too old to check stop nothing. An independent test used that to save a dependent append, 80 numbers later, in 5 runs of 5.
It now stops them too, and the script requires that. So a program that sends old conditional appends again in a pipeline has those behind an `ErrUnchecked` refused, and must send them once more.
