# seeds-5: two planted bugs are no longer caught

2027-01-09. **Open.** Found by the whole check, after changes to the core had reshuffled the seeds.

| bug | its last seed | tried since, in vain |
| --- | --- | --- |
| `vote-wants-both` | 619 | over 4,000 |
| `live-block-not-copied` | 2481 | 500 in order, and over 1,400 whose plans have trims, of which the longest were cut short |

Both were always rare. We do not know whether they have become rarer, or are now masked. `TestATrimThatWasReckonedBeforeACleaningIsDropped` fails with the second planted. No test of package raft fails with the first.

**This eases a check.** They are marked `elusive`, so `make mutant-replay` says that it has not run them. `make mutants` still hunts them. The cure is plans that reach these cases often: a short log of a later term beside a long one of an earlier term, and a collection of an untrimmed stream that has index blocks.
