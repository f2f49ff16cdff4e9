# S9: one request deleted the same topic 32,768 times

2027-01-05

**How it showed.** `test/cost` failed once, and its output was lost. Later runs from the same seed tried different cases, and the worst of them was a `DeleteTopics` at 92% of its budget.

**Cause.** There were two.

- The search mutated whichever case had measured worst. Measurements differ a little, by up to 2% in memory, and many mutations change nothing that matters. So noise chose the parents, and each run went its own way.
- `DeleteTopics` made a write for every mention of a name. A name of one letter takes 7 bytes there and back, and its write allocates about 1,450. The worst such request takes 97% of its budget.

That is within the noise of failing, but no run has gone over, so it is not proved to be what failed. To freeze the HTTP door's search for up to 6 s changed no figure.

**Fix.** The door answers every mention but the first with `INVALID_REQUEST`, and writes nothing for it. The worst `DeleteTopics` now takes 62%.

The short search no longer follows its own measurements. It tries the same extreme shapes, then the worst cases that long searches have found (`dearest.go`), and then as many mutations as before, of those.
The budgets are the same. `make cost` still follows its measurements.

**Test.** `TestATopicThatIsNamedManyTimesIsDeletedOnce`.

**Cost.** The search of the Kafka door takes twice as long, since its cases are heavier.

**Near its budget.** The new search found that `CreateTopics` of 32,000 topics at version 0 takes 97% too, in basic blocks, which vary by about 0.01%. That is the work of making the topics, with no
one hot place. The leader's queue already charges each as an append of 4 KiB (`replica.topicWork`), and the quota on partitions bounds their number. Its budget was not raised.
