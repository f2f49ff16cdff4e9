# H56: conditional appends that retry from their callbacks stop each other for ever

**Current.** A rival is not stopped, and a retry keeps the place of its first try, so of appends that share a fence the first retry is always sent.

2027-01-06. Fixed on 2027-01-08.

**How it showed.** An independent test of [W52's fix](W52-a-chain-kept-only-its-last-link.md) found it on real processes. Two workers shared a Go client, and each retried a refused conditional append from its callback.
After one entry by a rival, neither was ever saved: 572,687 tries in 2 s. With a client for each, both were saved in four.

**Cause.** `Submit` promises to refuse a conditional append that was submitted before the callback of a failed one began. Callbacks run one at a time, so each retry is submitted before the other worker's callback begins.

**Options.** That promise required each of these refusals, so any fix narrows it. To excuse all retries, the client would have to know that they do not count on the other append, and a writer with one
pipeline makes the same calls.

**Fix** (`caller/chain.go`). An append is excused if it is the failed one's *rival*: that one required and wrote a stream, and this one requires the same offset of it. Had the first been saved, the
second would have been refused, so nobody can have counted on both. That is all that the promise is for. Of two workers' retries, the first is still stopped once, and the second is its rival and goes through.

**First tried:** excusing any that requires the same offset or less, which is as sound. But the check on real processes fails an append on purpose with an offset far ahead, and expects those behind it to be
stopped. Equal offsets are enough to end the loop, and narrow the promise least. Appends that only require a stream, and write others, can still stop each other, as `Submit` says.

**Cost.** A failure now looks at each rival behind it, where it used to stop them all at once. Not measured.

**Tests.** `TestConditionalAppendsThatRetryFromTheirCallbacksAreSaved` was expected to fail, and now passes. Two checks held the client to the old promise, and now to the new one:
`TestAnAppendIsStoppedExactlyAsSubmitSays`, which also draws offsets now, and the simulator's `conditionalAhead`.

## Why the rule cannot be widened

2027-01-09. Take two appends that require one stream and write others. Both fail, and each is submitted again from its callback. The first retry is stopped, and the loop ends only if the second is excused from that.
But one writer with a fenced pipeline makes exactly these calls, and its second entry would then be saved before its first. So the client cannot end the loop and keep that order. Workers that wait with `Append` stop nobody.

`TestRetriesThatRequireOneStreamAndWriteOthersDoNotStopEachOther` shows what is still open, and is expected to fail.

## It can: excuse the first retry, and not the second

2027-01-10. The argument above took it for granted that the first retry is stopped. But it is stopped by an append that was *behind* its first try, on which it cannot have counted. So a retry now keeps its first try's rank, and a failure stops it only
if that append ranks before it, or writes a stream that it requires. The first retry is sent, and the second follows it and is stopped if it fails. One writer with a fenced pipeline keeps its order.

The client takes for a retry the first append with a failed one's streams that is submitted once that one's callback has begun. It may be a new append from another goroutine, but such a one would pass a moment later anyway, once the other callbacks had begun.
To excuse an append that requires a later offset needs no such guess, but leaves the loop after any failure that is not of the condition, such as a quota. It was not built.

The marked test passes, also with both workers writing one stream. `TestTheRetriesOfAFencedPipelineKeepTheirOrder` covers the order. **Left:** pipelines that write the stream which they require, at different offsets, must still retry after `Flush`, as `Submit` says.
