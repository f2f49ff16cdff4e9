# C19: `Flush` and `Close` return nil though appends failed

2027-01-09. **Open.** Found by reading the documents for advice that hides an unsafe default.

**How it showed.** A program that submits appends, and checks only the errors of `Flush` and `Close`, takes failed appends for saved. Later ones are also saved past a refused one.

**Cause,** from reading. An outcome goes only to its callback. `Flush` counts the callbacks that are due, and `Close` ends every call at once.

**To try.** No fix has been built. Return the first failure since the last `Flush`.

**Test.** `TestFlushOrCloseReportsAFailedAppend`.
