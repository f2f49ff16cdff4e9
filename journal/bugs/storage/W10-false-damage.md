# W10: a sound disk was reported as damaged during catch-up

**How it showed.** `disk.damage-found`, and its alert, on a replica that was filling a gap.

**Cause.** A peer's fetch, or the scrub, read from the gap. By the time that job came back the gap was filled, so its failure passed for damage.

**Fix.** Both now go by what was missing when the job began, as readers already did.

**Test.** `TestAFetchFromAGapThatWasFilledMeanwhileIsNotDamage`. **Cost.** None.
