# H56: conditional appends that retry from their callbacks stop each other for ever

2027-01-06. Open.

**How it showed.** An independent tester of [W52's fix](W52-a-chain-kept-only-its-last-link.md) found it on real processes. Two workers shared a Go client, and each retried a refused conditional append from its callback.
After one entry by a rival, neither was ever saved: 572,687 tries in 2 s. With a client for each, both were saved in four.

**Cause.** `Submit` promises to refuse a conditional append that was submitted before the callback of a failed one began. Callbacks run one at a time, so each retry is submitted before the other worker's callback begins.

**Why it is not fixed.** That promise requires each of these refusals. To excuse the retries, the client would have to know that they do not count on the other append, and a writer with one pipeline makes the same calls.
It could excuse those that ask for no later offset than the failed one did. That would narrow a promise which guards against wrong answers, and was not tried.

**Test.** `TestConditionalAppendsThatRetryFromTheirCallbacksAreSaved` is expected to fail.
