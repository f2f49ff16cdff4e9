# t-kafka-2: an orderly stop still paused franz-go's transactions for 5 s

2027-01-09. Fixed. Found by an independent test of [H8b's fix](../kafka/H8b-a-rolling-restart.md), at 4e4c1647.

**How it showed.** Twelve default franz-go producers ran transactions while the leader was stopped. In all 8 stops some were refused, and waited for metadata. The slowest transaction took 4.8 to 5.7 s.

**Cause.** That fix hangs up in place of the refusal, but only where ordinary batches get their results. A transaction's take another way.

**Fix.** Both call `hangUpIfRefusalCostsMore`. The finder's script then had no refusal in 6 stops, and the slowest transaction took 3.0 to 3.6 s, on a busy machine.

**Test.** `TestAStoppingNodeHangsUpOnFranzGoInATransactionToo`. The simulator's clients do not call themselves franz-go, so it does not reach this.
