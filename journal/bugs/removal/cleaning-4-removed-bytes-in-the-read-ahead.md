# The Kafka door served what had been removed

2027-01-09. Found at 59dc9c7f by an independent test of cleaning (cleaning-4), and for trims by a review of the finds' causes (kinds-9).

**How it showed.** A consumer was part of the way through a topic. `erase --key` returned, and its next fetches got 19 erased records. A consumer of `_all` likewise got trimmed ones, however much later it asked.
A topic's own consumer could get trimmed records too, for the 250 ms that a connection goes by one catalog.

**Cause.** The feed withholds what is removed as it sends. The door reads up to 8 MiB ahead, so it keeps messages after that check.

| option | verdict |
| --- | --- |
| Close the cursors when the count of erasures rises, as the report proposed | It leaves trims. |
| Ask for a catalog before each fetch | Exact, but a turn of the replica for every fetch of thousands of consumers. |
| Close every cursor at any removal | Retention trims every second. Every consumer would begin again each second, and one whose read from the archive takes longer would never get a record. |
| **Stamp each cursor and catalog, and drop what a later removal may concern** | Built. |

**Fix.** The replica's effects carry a stamp of its removals, which the host gives to the door before any reply of that turn leaves. A cursor and a catalog keep the stamp from before they were asked for, so messages on their way are covered too.

- After an erasure every cursor ends. That is checked as a fetch begins, and again as it is answered, since it may have waited for `min_bytes` with records at hand.
- After any removal, a fetch that finds entries at hand first gets a new catalog, whose starts tell which are trimmed. For `_all` no start can, so its cursor ends.

A trim is not checked again as the fetch is answered. Such a fetch was sent before the trim returned, and under steady trimming a consumer with a large `min_bytes` would get nothing.

**Test.** `TestAnOpenConsumerGetsNothingThatWasRemovedSinceItsLastFetch`: an erasure, a trim and a topic's deletion, each for the topic and for `_all`. The simulator's Kafka clients still meet no removal.

**Cost.** An erasure makes each of a node's Kafka consumers open its reads again, and a waiting fetch may come back empty once. A consumer of `_all` that is behind loses its read-ahead at each trim. Neither was timed.

## What that fix broke

An independent test of it found three faults, two of them new.

| how it showed | cause |
| --- | --- |
| With `fetch.min.bytes`, librdkafka got nothing of one topic for 25 s while keys of another were erased four times a second. | Each fetch waited, was emptied by an erasure, and began again. "May come back empty once" was wrong. |
| While retention trimmed any topic, a Java consumer of `_all` got 752 records in 16 polls, and not 6,760. | Each trim ended its read, and a new one has a credit of 16 KiB. |
| A waiting fetch was given trimmed records 4.5 s after the trim had returned. | The choice above not to check again. |

A fetch that has waited across any removal with entries at hand now begins again, once, and takes the first entries that are left. That cures the first and the third by one rule, and can add half a second to its wait.
And a read that a removal ends is opened again at once, with credit for a whole fetch.

The tests are `TestAFetchThatWaitsAcrossARemovalGetsJustWhatIsLeft` and `TestTrimsDoNotShrinkTheFetchesOfTheWholeLog`.
