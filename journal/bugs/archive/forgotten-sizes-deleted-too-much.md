# After a restore, `archive_retain_mb` deleted entries that were far within it

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** A log that began under a6f969f held 5 MB, with a limit of 40. A minute after a restore, a third of its entries were gone.

**Cause.** The archived states of such a log list no sizes, since its replicas' lists may differ. An unlisted segment counted as 1 MiB, the least `segment_mb`. That stopped being the least when segments came to be [sealed by age](../../decisions/archive/sealing-by-age.md).

**Fix.** It counts as one block. To keep sizes in the archived state would not have helped the states that are there already.

**Tests.** `TestShortSegmentsWhoseSizesARestoreForgotAreNeitherDeletedNorFilledOut`. `TestDeletionDoesNotGuessTheSizeOfASegment` asserted the old guess, and now allows less to be deleted.

**Cost.** Unlisted segments stay in the archive until the listed ones nearly fill the limit by themselves.
