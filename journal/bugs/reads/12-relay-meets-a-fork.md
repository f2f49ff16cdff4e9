# A relay that met a forked history stopped on an assertion

Found at a6f969f, and fixed in 351f09f.

**How it showed.** It did so at every restart. In three other cases it answered linearizable reads with the lost entries.

**Cause.** Histories were compared by terms and positions alone.

**Fix.** They are also [compared by a frame's CRC](../../decisions/reads/forks-at-relays-and-survivors.md#relays), and a relay that differs stops with a clear error.

**Test.** `TestARelayFromAnotherHistoryExplainsItselfAndAnswersNoRead`.

**Cost.** A field in three messages.

**Review.** The test passed. There was no other reproducer.
