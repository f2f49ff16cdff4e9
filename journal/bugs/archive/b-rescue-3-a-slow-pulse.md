# b-rescue-3: a slow archive made a live cluster look dead

2027-01-09. Fixed. Found by an independent test of [the pulse](../../decisions/archive/a-pulse-in-the-archive.md).

**How it showed.** The archive took 4 s to answer a live leader. Of 14 restores that could not dial it, 6 were let through.

**Cause.** The leader paused for 2 s after each answer, so its beats were 6 s apart. A rescue waits for 5.

**Fix.** A ticker begins a beat every 2 s, with up to four under way. With only one, writes of 5 s would still be too slow. With no bound, they would pile up at an archive that hangs.
Their order does not matter, since a rescue looks only for a number that it has not seen. A longer wait would delay every rescue.

**Tests.** `TestARescueSeesABeatInEachWaitThoughTheArchiveIsSlow`, `TestBeatsDoNotPileUpAtAnArchiveThatHangs`.

**Cost.** If a dead leader's last writes land over 5 s late, a rescue that begins at once is refused, and must be run again. A late beat can name the earlier members until the next lands.

**What is left.** Writes that take 10 s or more, or that suddenly take 3 s longer, still leave a gap of 5 s.
