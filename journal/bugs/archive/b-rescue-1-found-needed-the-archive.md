# b-rescue-1: `found` needed an archive that the seed had done without

2027-01-09. Fixed. Found by an independent test of [the pulse](../../decisions/archive/a-pulse-in-the-archive.md). No release had it.

**How it showed.** With the archive out of reach, a seed was made without `[archive]`, as the runbook says. `found --seed` with the usual config then failed, or on a mount that hung did not return in 90 s. Release 0.1.0 went on.

**Cause.** `found` read the old cluster's pulse whatever the seed. It asked for any length, for which a directory is given 16 minutes.

**Fix.** For such a seed the pulse counts only if it can be read. The read is bounded, and so ends after 15 s.

**Test.** `TestASeedThatWasMadeWithoutTheArchiveIsFoundedWithoutIt`. The bound was checked by hand.

**Cost.** Such a rescue learns of a live cluster only by dialling, as before the pulse.
