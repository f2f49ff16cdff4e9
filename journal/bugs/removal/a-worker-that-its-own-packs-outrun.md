# A worker that its own packs outrun

**Current.** Fixed. A replica whose collections keep losing their lease sends 8, then 2, then one pack at a time, until one of them ends.

With 32 packs on their way, a majority can commit them faster than the cleaning replica takes them in. In Kafka seed 2870 of that day the cache held two frames, so that replica fell out of it, needed a snapshot, took no order, and lost its lease.
The next began anew. A collection needed 885 packs, and each worker lasted about 400. After nine minutes, 1,840 appends had become a gigabyte of log.

Before the pipeline a worker applied each pack before it sent the next, so this could not happen. With the fix that run takes 105 s. To size the window by the cache would act sooner, but a slow replica can fall behind any cache.
It was not seen on real processes, and no test but the sweep holds it.
