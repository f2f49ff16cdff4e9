# A simulated loss was shown as "every check held"

Found at a6f969f, and fixed in 351f09f.

**How it showed.** A run that lost entries within the stated exception was reported like any other that passed.

**Cause.** The report knew only passes and failures.

**Fix.** Such a run is shown as `ENTRIES LOST`, and sweeps count them. The README also says that a machine reverted with its memory is outside the
promises.

**Test.** `TestAnExcusedLossIsReportedAsALoss` and `TestAnExcusedLossIsShownAsALossInBrowser`.

**Cost.** None.

**Review.** The scenario `unwinnable` is reported as a loss.
