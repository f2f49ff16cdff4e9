# W31: a late copy is saved by a leader that no longer has its producer's tombstone

2027-01-05. **Open.**

**How it showed.** It is what the fix of [W30](W30-a-late-copy-after-a-purge.md) leaves. A forgotten Kafka producer purges, and starts its epoch again. A late copy of an old batch arrives
just as the new row expects its number, and is saved twice.

**Cause.** Only a tombstone tells that copy from a new batch. Tombstones are kept in memory, and only for the latest rows.

**Fix.** None was made. [W30](W30-a-late-copy-after-a-purge.md#what-is-left) has what was considered.

**Test.** `TestALateCopyIsNotSavedByALeaderThatRestartedSinceItsProducerWasForgotten`, which is expected to fail.
