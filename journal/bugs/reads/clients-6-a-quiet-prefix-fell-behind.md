# clients-6: a follower of a quiet prefix failed, though it had missed nothing

**Found by** an independent test of the Go client, under `delete_old`. A follower of `alerts.` waited while 60 MB of another stream passed. One append of 2 MB then ended it as gone.

**Cause.** A read moved only with a message. When the fan-out stage gave it back, the feed went on from its last, which had since been deleted. The client's own place was as old.

**Fix.** The stage returns how far the filter has passed. While the log grows, the stage and the feed also send a filtered read an empty message each 750 ms, an edge passes that on, and `/v1/follow` makes an ID of it.
A read of named streams needs none, since their index shows that nothing was missed.

**Tests.** `TestReadsUnderDeleteOldFailOnlyIfTheyMayNotSkipWhatTheyMissed`, which also restarts an edge under its follower, and `TestAQuietHTTPFollowerIsToldHowFarItHasCome`.

**Cost.** Those messages. They take no credit, so the Go client keeps only the latest for a reader that is not looking.
