# t-backup-4: `mend` mended nothing beneath a lost page

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** The archive lost segments 60 to 65 with their page of hashes. A removed replica's disk had them all, and `mend` put none back.

**Cause.** It wanted each segment's hash before it wrote that segment, and the page could not be computed until it had.

**Fix.** Beneath a lost page it first uploads every absent segment that its disk has. The page is then computed from those, and checks them. If it still cannot be, the mender goes on [as if it had no hash](t-backup-10-mend-said-sound.md).
Nothing false can be served by that: readers check each byte against the log, whoever wrote it.

**The other option.** A first draft computed the page in memory, from the disk's copies. That fails if each of two disks has only some of the lost segments.

**Test.** `TestMendPutsBackARunOfSegmentsThatWasLostWithItsPage`. That `give-up` offered the whole segments is [t-backup-7](t-backup-7-one-segment-took-its-page.md).

**Cost.** One small request for each segment beneath the lost page.
