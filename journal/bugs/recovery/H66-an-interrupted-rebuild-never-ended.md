# H66: a rebuild that was interrupted did not end while the archive was down

2027-01-06. Fixed. No release had it.

**How it showed.** An independent test of [L62's fix](../archive/L62-new-replicas-passed-over-a-damaged-object.md) found it on real processes. With the archive down, an emptied replica was restarted while it filled in. It stayed lost until the archive returned, in 2 runs of 2.

**Cause.** It searched its peers only if it lacked its oldest segment. After the restart it had that one, so it never learned that the rest were worth fetching.

**Fix** (`upkeep/passing.go`). The search starts from the first segment of which anything is missing. What must be read back follows from the gaps too, so a restart forgets nothing that matters.

**Test.** `TestARebuildThatIsInterruptedEndsWhileTheArchiveIsDown` fails without the fix. The finder's case now passes.

**Cost.** A replica that lacks a part of a segment which a peer has reads all of it back before it drops it, and not only its own part.
