# t-commit-4: a restarted replica acknowledged frames that its anchor lacked

2027-01-09. Found by an independent test of commits, on real processes.

**How it showed.** A follower was killed between a frame's write and its seal. It restarted, and acknowledged the frame while its anchor's device was frozen. After a power cut its data disk alone was rolled back, unnoticed.
Without strict recovery, another entry was then saved at the same index: 4 runs of 4.

**Cause.** Recovery raises the floor to the last whole frame, and the store takes all below the floor for sealed. That does two of a seal's three steps. The anchor followed only in the background.

**Fix.** `CheckAnchor` raises the run's first anchor to that floor, by the same rule as a seal. The driver already makes that anchor durable before the first envelope, and after the manifest, so it accuses no intact disk.

**Test.** `TestARunBeginsWithAnAnchorThatCoversTheFramesThatItRecovered`. **Cost.** None.
