# C19: `Flush` and `Close` return nil though appends failed

2027-01-09. Found by reading the documents for advice that hides an unsafe default.

**How it showed.** A program that submits appends, and checks only the errors of `Flush` and `Close`, takes failed appends for saved. Later ones are also saved past a refused one.

**Cause,** from reading. An outcome goes only to its callback. `Flush` counts the callbacks that are due, and `Close` ends every call at once.

**Fix.** Both return the first failure that no `Flush` has returned yet. Calls that overlap all get it. To keep it for good would make `Flush` useless to a program that retries.

**That let a refusal hide a later unknown outcome,** as a review found, so a program could resend what was saved. An unknown outcome now outranks a refusal. To join both would match `ErrRefused` too.
Test: `TestARefusalHidesNoUnknownOutcomeFromFlush`.

**Not changed.** A refusal still stops only the appends that conditions or sequence numbers chain to it. One client serves unrelated writers, and one's bad append must not fail the others'.

**Tests.** `TestFlushOrCloseReportsAFailedAppend`, `TestCloseReportsAnAppendThatItCutShort`. Three tests of chains required nil from `Flush` after a refusal, and now require the refusal.
Three calls in test/promises still fail at any error of `Flush` but an append's own, which their callbacks judge as before. Two of them provoke refusals, and in the third a stop would turn a broken promise into a story that was not staged.

**Cost.** A program that retries from its callbacks sees the first try's error in `Flush`.
