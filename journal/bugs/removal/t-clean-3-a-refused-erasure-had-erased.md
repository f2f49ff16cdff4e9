# t-clean-3: an erasure that was "refused" had destroyed entries

**Found by** an independent test of cleaning and erasure, with one replica of three down.

**How it showed.** A key had 80,000 separate records. Its erasure got 503 `refused`, and 58,240 entries were gone.

**Cause.** An erasure is a trim and then a write for each 64 ranges, in each partition. The last step's failure was returned as the call's.

**Fix.** Once any write has taken effect, every failure, of a read too, is an unknown outcome that says to erase again. That is decided in package `erasure`, for Go and HTTP alike.
One write for the whole erasure would have no bound on its size.

| other calls of several steps | verdict |
| --- | --- |
| `tideline erase`, interrupted while it waits for the bytes to go | It exited with 3, "refused". Now 4. |
| `tideline give-up`, refused at its second loss | The same. |
| `member`, `restart` | They already exit with 1, and say what was done. |
| `Resume` | A refusal by one replica voids the word at all. |
| Changes of users | Only the last write takes effect. |
| `tideline append` | Each line is a call with its own printed outcome, and a refusal names its line. |

**Tests.** `TestAnErasureThatStopsHalfwayIsNotCalledRefused`, `TestAnErasureIsRefusedOnlyBeforeItsFirstWrite`. The two exit codes have no test.

**Cost.** Such an error no longer matches a reason such as `ErrDiskFull`. Its text still names it.

The first of those was later made to stop by a timeout, which left a refusal halfway uncovered. `TestAnErasureThatIsRefusedHalfwayIsNotCalledRefused` has that case again.
As first written it no longer met the refusal, since erasures now finish while the request waits. So one replica is cut off.
