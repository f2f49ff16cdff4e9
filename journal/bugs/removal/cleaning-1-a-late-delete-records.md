# A late DeleteRecords deleted newer entries

**Found by** an independent test of removal. DeleteRecords at -1 failed once, was sent again and succeeded. Ten appends were acknowledged, the paused leader went on, and they were gone.

**Cause.** The door passed on "to the end", and the leader resolved that on arrival.

**Fix.** The door reads the ends linearizably and sends offsets. The leader no longer takes "to the end" from anybody. It costs one read for each request.
A [ticket](../../decisions/writes/tickets.md) would be weaker here: an offset protects later entries even if the call ended as unknown and was never repeated.

**Test.** `TestTheLeaderIsToldWhereTheEndWasWhenRecordsWereToBeDeleted`. Two tests of the cleaner trimmed to the end, and now name the same offsets.
