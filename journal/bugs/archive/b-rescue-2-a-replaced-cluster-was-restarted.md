# b-rescue-2: a replaced cluster took appends at each restart

2027-01-09. Fixed. Found by an independent test of [the pulse](../../decisions/archive/a-pulse-in-the-archive.md).

**How it showed.** Three replicas that a successor's pulse had stopped were started again, as systemd and Kubernetes do. With 150 ms for each of the archive's answers, they acknowledged appends in nine of nine restarts. With 50 ms they did in none.

**Cause.** A replica served while it looked for a successor, which takes three requests, and it forgot what it had found.

**Fix.** It leaves the file `superseded-CLUSTER` as it stops. With that there, it starts only once the archive has answered and shows no successor. Exit code 3 would not hold back Kubernetes,
and a wait at every start would let an outage of the archive stop a healthy cluster.

**Test.** `TestAReplicaThatAPulseHasStoppedHearsTheArchiveBeforeItServesAgain`.

**Cost.** A cluster that is to live on after all needs the archive for its first start, or the file deleted.

**What is left.** A cluster that was down during the rescue serves at its first start until the archive answers (`TestAClusterThatWasDownDuringItsRescueAcknowledgesNothing`, which is marked). One that was stopped by dialling leaves no file, nor may a full disk. An empty mount point passed for an archive with no successor, [and no longer does](../storage/mount-1-an-empty-mount-point.md) once the file is there.

## 2027-01-10: every start asks first

Each start now looks for a successor while it opens its directory, and serves only once the archive has answered, has failed, or has taken 2 s. The look takes three requests, so that covers about 650 ms for each.
An unbounded wait would let an outage of the archive keep a healthy cluster down. The start already waited 1 s for a hung archive's copy of the anchor, and the two waits overlap, so promise 5 loses one second more at worst.

`TestAClusterThatWasDownDuringItsRescueWaitsForASlowArchive` has 300 ms for each answer. The marked test's archive is out of reach, which is [K7](K7-a-replaced-cluster-goes-on.md), so it stays marked.
