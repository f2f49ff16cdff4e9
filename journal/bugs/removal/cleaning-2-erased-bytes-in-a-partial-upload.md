# cleaning-2: erased bytes stayed in the file of an interrupted upload

2027-01-09. Found by independent tests of erasure and of the operator's tools.

**How it showed.** A replica was killed in an upload to a directory. After `erase` had returned, over 30 erased values were in a `.partial-*` file.

**Cause.** Only its writer removed that file, and no listing had it.

**Fix.** It is named after its object, and a purge lists such files and removes those of deleted segments. It also removes those with 0.1.0's names, which say nothing.
To remove them all would fail the uploads that are in progress at each purge.

**Test.** `TestAPurgeTakesWhatInterruptedUploadsLeft`. The simulator's archive still makes no such files.

**Cost.** One more listing for each purge.
