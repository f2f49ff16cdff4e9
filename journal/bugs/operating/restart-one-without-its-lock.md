# After a crash, `restart-one` stopped restarting

2027-01-10. Found by an independent test of the latest changes.

**How it showed.** A replica with Kafka clients was killed, or stopped slowly, and `restart-one` ran 0.3 s later. It started the replica. But each later run exited with 0 and left that process running, since its own died with "another process is using this directory".

**Cause.** The replica's watchdog inherits the script's lock, and outlives it by some seconds. So the script found the lock taken, failed to signal the replica, and for that reason did not wait for the lock. `set -e` does not apply there. The new replica ran without the lock, and the next run took it for gone. A kill always did this, and a slow stop did since [stop-1](stop-1-a-slow-stop-lingered.md).

**Fix.** The script waits for the lock whether or not the signal was delivered. Having the watchdog close what it inherits would spare the wait, but would change how every replica starts. That was not tried.

**The same, another way.** The test still failed after that fix. Its config's `pid_file` is the file that the script locked, and a replica replaces that file, so such a replica never held a lock that the next run could see. The lock now has its own file. The old one is taken too, so that a replica which an earlier script started is still stopped.

**Test.** `TestAReplicaThatIsStartedJustAfterACrashCanBeRestarted`.

**Cost.** A start just after a crash waits for the old watchdog, up to about 8 s. In those seconds the script still signals the ID of a process that has gone.
