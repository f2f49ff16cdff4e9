# K14: a fenced producer started again once its ID had expired

**How it showed.** By reading the simulator's excuses. A producer that was refused as fenced asked again after its ID had expired, and was given a new epoch. Kafka does the same.

**Cause.** The epoch is in the ID's row. Without a row, whoever named an old producer was believed.

**Fix.** The row is [shelved](K13-a-commit-after-its-id-expired.md), and so still tells the two apart. If even that is gone, a request that names a producer is refused as fenced.
The refusal alone would have been enough for safety. But it would have ended every sound producer that was idle for a week, or for five minutes under pressure.

**Test.** `TestAFencedProducerStaysFencedOnceItsIDHasExpired`, with a shelf and without. The simulator's excuse is gone.

**Cost.** A sound producer whose ID was forgotten, by a full shelf or by 0.1.0, gets a fatal error where Kafka would let it go on. Its program must make a new one.
