# seeds-8: the simulator's ledger missed an archived state

2027-01-09. Found by the simulator: `--kafka` 920002761, and 920006893 and 920008571, at 0290201e. **The check was wrong.**

**How it showed.** "The frame deletes the log before 7, which a restore would replay", after the archive had been full.

**Cause.** The log records a state's upload in an `ArchivedSegment` or in a `Scrub`, and a restore takes either. The ledger counted only the second, which names just the newest state.
In 920002761 the state at 62+24576 listed seven segments as archived, had two copies, and its own segment was archived. But no `Scrub` named it, as later ones were recorded close behind.
[A full archive](../../decisions/archive/a-full-archive.md) rightly deleted up to that state.

**Fix.** The ledger counts both records. What it asks of a state is unchanged. All three seeds pass at 0290201e with that. Only the first was traced, and there is no test of its own.
