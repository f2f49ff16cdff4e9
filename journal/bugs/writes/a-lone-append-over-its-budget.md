# A lone append went over its budget

**Found by** `TestAnAppendTakesNoMoreWorkThanItDid/lone`: 85,227 statements against a budget of 82,000. At 0290201e it took 81,570.

**Cause.** Counted by function, the largest part is `Space.Allocated` (ba4fa9a5), which has the leader work out one more quorum for each round. The rest is spread over other fixes, at up to 150 for a function.

**Fix.** `quorumValue` looked up, judged and valued both holders of each seat, though they are nearly always one member. It now does so once. That leaves 81,701, with the same results and the same budget.
