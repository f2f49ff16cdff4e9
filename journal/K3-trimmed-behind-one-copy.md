# K3: a full archive is trimmed behind a state with one copy

2027-01-09. **Open.** Found by reading the manual and [the journal](a-full-archive.md).

**How it showed.** With one bad bit in that state, a restore found no log.

**Cause,** from reading. The trim goes by a state whose second copy has not been written.

**To try.** No fix has been built. Write that copy as soon as the purge has made room.

**Test.** `TestAFullArchiveThatIsTrimmedOutlastsOneBadState`.
