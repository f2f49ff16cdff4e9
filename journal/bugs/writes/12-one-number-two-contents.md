# Two processes with one client ID were both told "saved"

Found at a6f969f, and fixed in 351f09f.

**How it showed.** Six appends were acknowledged, and three were in the log.

**Cause.** A number that had been saved was answered as saved, whatever the request held.

**Fix.** The server [compares a digest](../../decisions/writes/repeats.md) at every door, marks a repeat as one, and refuses other contents.

**Test.** `TestTwoProcessesWithOneClientID`, `TestARetryIsARepeatOnlyIfItsContentsAreTheSame` and `TestARetryWithOtherContentsIsRefused`.

**Cost.** A pass over the values at the door, and a digest in each append.

**Review.** That held only within the retry window. Beyond it the false answer remained until [W1](../recovery/W1-saved-without-proof.md) was fixed.
