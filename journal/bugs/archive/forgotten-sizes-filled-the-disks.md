# A restored log took a whole `segment_mb` for each short segment

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** A log that used 28 MiB of each disk filled disks of 200 MiB within seconds of a restore, and appends stopped.

**Cause.** A fill allocates whole files, and only those were shrunk whose size the state lists. It lists [none after such a restore](forgotten-sizes-deleted-too-much.md), and in any log only the newest 65,536.

**Fix.** A fill that writes the last frame of an unlisted, short segment shrinks the file itself. The shrinker could have read each unlisted file instead, but it does its work again at every start.

**Test.** `TestShortSegmentsWhoseSizesARestoreForgotAreNeitherDeletedNorFilledOut`.

**Limit.** A crash between the write and the shrinking can leave that one file whole.
