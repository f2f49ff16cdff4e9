# adopter-8: valid UTF-16 is called invalid

2027-01-09. Fixed. Found by an independent test that played an adopter's first week, on real processes.

**How it showed.** A file that holds U+FFFD stopped `tideline append` at that line, and was refused over HTTP: 3 runs of 3.

**Cause,** from reading. `strict.Transform` in internal/input looks for that character's UTF-8 bytes in the UTF-16 source.

**Fix.** It counts the character in the output, and its spelling in the source's own encoding, at the boundaries of code units. Any surplus is an error. So a real one no longer excuses a broken one beside it.
For that the package reads the byte order mark itself, since `BOMOverride` does not say what it chose.

**Test.** `TestUTF16MayHoldTheReplacementCharacter` was marked. It now has UTF-32 and GB18030, which had the same fault.
