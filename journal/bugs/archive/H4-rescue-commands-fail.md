# H4: the rescue commands failed when they were needed

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A panic on a cluster that had been rescued before. Later code did not panic, but miscounted the issued IDs. | A replay crossed from one cluster to the next without doing what the seed had done. | `State.Replay` does it at the first frame of each cluster. A cluster that wrote no frame leaves no trace (`UndoSeed`). | `TestAClusterThatWasRescuedCanBeRescuedAgain` |
| A week's archive could not be listed in time. | One deadline covered the whole listing. | The deadline is on silence. | `TestAListingThatAdvancesIsNeverGivenUp`, `TestABucketsListingThatAdvancesIsNeverGivenUp` |
| An archive that was added after `delete_old` "held no log". | No state went up until a multiple of 16, and no replay can start before a deletion. | One goes with the first segment after a deletion. | `TestAnArchiveThatWasAddedAfterADeletionCanBeRestored` |
| `inspect` and `--with` failed on a read-only mount. | Files were opened for writing. | They are opened to read. | `TestLookingAtADirectoryOpensNothingForWriting` |

**Cost.** None in speed or format. The listing is still held in memory, about 100 bytes for each object, and its time grows with the log.

Each fix was undone alone, both halves of the first two included, and its test seen to fail.
