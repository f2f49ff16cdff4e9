# t-rescue-3: after a rescue, librdkafka's KIP-848 consumers got no record

2027-01-09. Found by an independent test of the rescue tools. It was a regression of [kinds-2's fix](../archive/kinds-2-numbers-came-back-after-a-restore.md).

**How it showed.** A new consumer was fenced at every heartbeat, and its member ID grew by four bytes at each join.

**Cause,** inferred from the client's log. It copies the response's ID up to the next zero byte. That is usually the first of the epoch, but a rescue moves epochs to 2^24 or more.

**Fix.** From version 1 of the request a member chooses its own ID, and the response's may be null. So it is now left out unless it differs. Smaller leaps would let a lost history's epochs come back.

**Test.** `TestAMemberIsNotToldTheIDThatItChose`.

**Cost.** None. **Limit.** Version 0 is still told, since its clients may rely on that.
