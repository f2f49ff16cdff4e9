# H5: one wrong answer from the archive threw away a whole turn of a read

2027-01-05

**How it showed.** `--kafka --seed 2968` at `86014b4`. The archive gave wrong bytes in 18% of its reads, and a reader of archived
entries got 280 of them in 5 s, and fell further behind.

**Cause.** A turn makes many requests, and the first wrong answer failed it and had the segment taken for damaged. Only the scan
that rebuilds an index asked again.

**Fix.** Every read asks up to three times. Each answer is checked as before.

**Test.** `TestAReadAsksAgainWhenTheArchiveGivesWrongBytes` in internal/core/storage/store, and the scenario `archive-that-is-sometimes-wrong`, which fails on
33 seeds of 40 without the fix, and on none with it.

**Cost.** Two more requests before true damage is reported.
