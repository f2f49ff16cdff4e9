# adopter-8: valid UTF-16 is called invalid

2027-01-09. **Open.** Found by an independent test that played an adopter's first week, on real processes.

**How it showed.** A file that holds U+FFFD stopped `tideline append` at that line, and was refused over HTTP: 3 runs of 3.

**Cause,** from reading. `strict.Transform` in internal/input looks for that character's UTF-8 bytes in the UTF-16 source.

**To try.** No fix has been built. Look for it in the source's own encoding.

**Test.** `TestUTF16MayHoldTheReplacementCharacter`.
