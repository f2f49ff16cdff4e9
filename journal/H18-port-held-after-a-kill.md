# H18: a restart just after a kill found its Kafka port in use

2027-01-05

**How it showed.** In the independent check at c1dd8f0 (round `mix`, seed 8101), a replica that was started 90 ms after SIGKILL
exited with "address already in use" for its Kafka port. Nothing was lost.

**Cause.** By reading: the killed replica's watchdog has a copy of the listener, and keeps it until it has read to the end of its
control socket.

**Fix.** A replica waits up to 3 s for that port.

**Test.** `TestListenWaitsForTheWatchdogOfAKilledReplica` in internal/host/watchdog.

**Cost.** A Kafka port that another program really has is reported 3 s later.
