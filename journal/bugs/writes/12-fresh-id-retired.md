# A fresh client ID was refused as retired

Found at a6f969f, and fixed in 351f09f.

**How it showed.** A simulated run with no fault refused seven IDs that it had just issued.

**Cause.** The client is told its ID at the commit, and the state may apply that later. No row was taken to mean retired.

**Fix.** The leader also consults the IDs that it has itself issued. [W8](W8-id-not-yet-issued.md) is a later case.

**Test.** `TestAnIssuedIDWorksBeforeItIsApplied`.

**Cost.** None.

**Review.** The first plan showed no such refusal.
