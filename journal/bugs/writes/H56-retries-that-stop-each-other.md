# H56: conditional appends that retry from their callbacks stop each other for ever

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
