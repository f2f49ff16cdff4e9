# L58: a reverted Go client reported as saved an append that no node had received

2027-01-05

**How it showed.** An independent review of [L56](../recovery/L56-a-reverted-relay.md) reverted the client's logic just after it had sent an append, and gave it another. It took the reply to the first for that of the second.
A connection can deliver that: the machine's TCP state goes back too, so a request of the same length is dropped as a repeat, and the late reply fits. That part was reasoned, not staged.

**Cause.** The client numbered its requests from 1.

**Fix.** It numbers them with its clock, in nanoseconds (`Config.DatesRequests`), so a late reply to a forgotten write or read matches nothing. The new append is then sent again, and is refused if the forgotten one took its sequence number.
A node only copies an ID, whatever its release. The simulator's clients still count from 1, since it reverts none.

**Tests.** `TestARevertedClientTakesNoForgottenReplyForANewRequest` and `TestRequestsAreNumberedByTheClock` fail without the fix.

**Cost.** About four bytes in each request and reply.

**Review.** An independent review found no fault. The clock is the monotonic time since the client was made, so no date plays a part. Each ID is also higher than the last, whatever the clock does,
which is all that the search among tries needs. Nodes only copy or compare an ID, and it reaches no JSON. `TestRequestIDsRiseWhileTheClockStandsStill` fails if an ID is only the time.

## Kafka and HTTP clients

These match replies by their own counter or by their order, and no server can change that. Restart one whose machine was reverted with its memory. Two tests are expected to fail.
`TestARevertedHTTPClientTakesNoForgottenAnswerForANewRequest` gives Go's HTTP client the door's real answer to a forgotten append.
`TestARevertedKafkaProducerCanTellAForgottenAnswerFromItsOwn` shows that the answers to two batches under one number are the same bytes. Neither reverts a real machine or its TCP state.
