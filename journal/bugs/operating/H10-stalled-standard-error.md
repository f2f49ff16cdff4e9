# H10: a stalled collector of standard error stopped the cluster

2027-01-05

**How it showed.** With the standard error of two replicas a full pipe, four connected replicas saved nothing for 21 s. A stalled
one let a removed user in, and did not exit.

**Cause.** Only notices were logged off their goroutine. A peer's link and the watcher of the security files logged on their own,
and so stopped. The exit waited for the log.

**Fix.** `serve` and the watchdog log everything through one queue of 1 MiB, which drops and counts what does not fit. The exit
waits a second for it, and a second for the last error.

**Test.** `TestAStalledStandardErrorStopsNothing` in test/security.

**Cost.** Lines are lost while standard error is stalled, and a kill can lose the last few.

**Review.** An independent review read the change and reran the first case, and found nothing.
