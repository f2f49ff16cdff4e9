# A tiny append was a lasting memory bomb for readers

Found at a6f969f, and fixed in 351f09f.

**How it showed.** After one append of 81 KB, an ordinary consumer of `_all` took down three replicas.

**Cause.** Empty headers counted as no bytes, and nothing limited their number.

**Fix.** An entry has at most 1,024 headers, and each counts toward the limits. Old bombs are served [without being
decoded](../../decisions/security/charging-users.md#the-design).

**Test.** `TestHeadersCountTowardTheLimits`, `TestAnOldHeaderBombIsReadInBoundedMemory` and `TestTheWholeLogServesOldHeaderBombsWithinTheFetchsLimit`.

**Cost.** Entries with more headers are refused.

**Review.** The three first reproducers were refused. No replica passed 100 MB, and a bystander waited at most 166 ms.
