# The soak's growth was two caches that never aged

2027-01-08

Earlier soaks never levelled off. These ran five replicas with `retain_mb = 128` under two `tideline bench --addr` at once, one with `--kafka`: 1,500 entries a second of mixed sizes, with bursts, short-lived writers and stalling readers.
Every 17 s a replica was killed or frozen, or the leader handed over. Three replicas were never restarted. Each minute their heaps were profiled after a collection.

| one that never restarted: live MiB after | 2 minutes | 7 | 13 | 20 | 25 | 31 | goroutines | descriptors |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 64 | 153 | 200 | 283 | 294 | 338 | 70 to 105 | 65 to 131 |
| after | 59 | 66 | 86 | 83 | 83 | 83 | 69 to 108 | 64 to 126 |

A third, on later code, ended at 78 to 86. All six audits passed. Goroutines and descriptors go by who leads, and have no trend.

**The cause.** Each failover sends some writes through proxies for a few seconds. Their bundles and compact frames are cached, and left only when newer ones pushed them out. So each fault added a few MB, up to 350 MiB.
That is bounded, but takes days in production, and it brings the collector to its ceiling. A compact frame now goes soon after its frame has left the log's cache, and a bundle after 15 to 30 s.

**What still grows,** by the profiles: the cache of the archive's hashes, until it has 256 objects (16 MB here), and about 2.5 MB of rows for 19,000 short-lived client IDs, which [leave memory](../decisions/state/the-shelf.md) at their own limit.
A leak of under a few MB an hour would not show in these runs.
