# A forced restart counted stranded entries by terms alone

Found at a6f969f, and fixed in 351f09f.

**How it showed.** In a test, three acknowledged entries beyond damage were not counted, and the seed was planted over them.

**Cause.** A later term was taken to overrule them, which does not hold after an unconfirmed election.

**Fix.** Terms overrule [only in a log with no such election](../../decisions/reads/forks-at-relays-and-survivors.md#stranded-entries).

**Test.** `TestALaterTermDoesNotOverruleEntriesAfterAnUnconfirmedElection`.

**Cost.** The operator may have to set aside entries that nobody needs.

**Review.** The test passed. There was no other reproducer.
