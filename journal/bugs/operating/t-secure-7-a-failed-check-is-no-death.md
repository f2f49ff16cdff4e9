# t-secure-7: a rescue took a failed check of a certificate for a dead replica

2027-01-09. A lead from an independent test of a secured cluster.

**How it showed.** With `--replace-running`, a restore wrote a seed beside a live cluster that it could reach, if its config had another authority or none. Without the flag, only the archive's pulse stopped it.

**Cause.** Any error of the handshake counted as silence, and so did an authority that could not be read. The new cluster's config chose whether to speak TLS to the old one.

**Fix.** Each replica is called on both ways. A certificate that names it, and does not verify, is a sign of life. Nothing more is asked of that peer, so it may have a leader, and the rescue is refused. An unreadable authority is an error.

**Test.** `TestARestoreTakesNoFailedCheckOfACertificateForADeadReplica`.

**Cost.** Whoever holds an old replica's address can hold up a rescue, until it is stopped or cut off.

**A test that relied on the bug.** `TestAClusterThatIsOutOfReachIsReplacedOnlyOnRequestAndThenStops` put its cluster out of reach by leaving security out of the rescue's config, so it failed after the fix.
It now moves the replicas' doors from the addresses that the archive lists. It asserts the same, with its last append over HTTP.
