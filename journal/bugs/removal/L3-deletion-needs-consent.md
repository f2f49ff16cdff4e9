# L3: one replica's `delete_old` deleted for all

**How it showed.** One follower was given `retain_mb` and `delete_old`. Once it led, 286 of 330 entries were gone from replicas that
were set to keep everything, or that had an archive. Raising `segment_mb` also deleted what `retain_mb` kept.

**Cause.** The leader deleted by its own settings. It counted segments, at the present size.

**Fix.** Each replica has the log record what its settings allow, and the leader deletes only what every voter's record and its own
settings allow (`upkeep/deletion.go`). The record stands while a replica is down. The state already listed the real sizes of segments, but
guessed those that it did not list, such as all that an earlier release sealed. Deletion now takes them to hold the least that they can.

**Tests.** `TestDeletionNeedsTheSettingsOfEveryVoter`, `TestDeletionDoesNotGuessTheSizeOfASegment`, and the scenario
`one-replica-keeps-everything`. The simulator draws a `keeper`, and its ledger fails any deletion while that votes.

**Cost.** Nothing is deleted while the settings differ, or while a voter has never said what its are; the leader logs
`retention.deletion-refused`. A changed setting counts from when the leader hears of it. After an upgrade the old segments count as 1 MiB
each until the leader has [measured them](H20-old-segments-outstay-retention.md). A new command and fields in state format 3.

**Review.** An independent review traced a consent that is withdrawn during an election. The new leader goes by the committed record until it hears, so
it deletes no more than that replica had allowed. Removal and a rescue both clear the record. It found nothing to change.
