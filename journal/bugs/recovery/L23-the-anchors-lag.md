# L23: a data disk was rolled back to within its anchor's lag

2027-01-05

**How it showed.** The anchor was written within 5 ms, and synced within 50, in the background. If its device hung the log went on for a second. A disk that was rolled back by itself
over only that much passed for intact. In a quiet log the image could be hours old. The scenario `rollback-within-the-anchors-lag` lost acknowledged entries on 10 of 10 seeds.

**Cause.** An acknowledgement did not wait for the anchor.

**Fix** (`store/flush.go`, `host/anchor`). A flush raises the anchor to its last frame once the manifest is written, and ends only when that is synced. To sync it beside the frames was ruled out: a power cut could
then leave the anchor ahead of an intact disk. It runs beside the flush's last sync, that of the directory.

**Tests.** That scenario, which may now lose nothing. In every simulated run, what a power cut would leave of the anchor must cover each acknowledgement of a Proven replica.
`TestAFlushIsInTheAnchorBeforeItEnds`, and `TestTheLogWaitsForAnAnchorWhoseDeviceIsHungOrFull`, which no longer allows a second.

**Cost.** One more small write and sync in each flush. Every append waits for it if the anchor's device is the slower. In one run each of `smoke.toml`, with five replicas and their anchors on one busy disk, the usual p99 of an append went from 9 to 18 ms.
No format changes. The simulator gives that sync no time of its own.
