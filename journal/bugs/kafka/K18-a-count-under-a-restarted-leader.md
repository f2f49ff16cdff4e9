# K18: a count of failures under a restarted leader

2027-01-09. Found by reading [the journal](../../decisions/kafka/kafka-rows.md#two-doubled-batches-that-were-not-the-rows-fault). It does not happen, and no code changed.

**The claim.** A door's count of failures vouches for a retry whose batch was saved and then forgotten, if the leader has restarted and the retry is over five minutes late.

**Why not.** The count carries the log's age at its last failure, and the leader believes it for under five minutes of that age (`mayHaveExpiredSince`). A row expires only after 5.6 idle minutes of the same age,
and no setting shortens that. The age is in the state, so a restart and the machines' clocks change neither. A batch that was saved after the count is thus still remembered whenever the count is believed.
The simulator's rows expire within seconds, which is why it could show this.

**Test.** `TestFailuresVouchForNoLateRequestUnderARestartedLeader` passes, and fails if that check is taken out.
