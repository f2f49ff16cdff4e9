# H18: a restart just after a kill found its Kafka port in use

2027-01-05

**How it showed.** In the independent check at c1dd8f0 (round `mix`, seed 8101), a replica that was started 90 ms after SIGKILL
exited with "address already in use" for its Kafka port. Nothing was lost.

**Cause.** By reading: the killed replica's watchdog has a copy of the listener, and keeps it until it has read to the end of its
control socket.

**Fix.** A replica waits up to 3 s for that port.

**Test.** `TestListenWaitsForTheWatchdogOfAKilledReplica` in internal/server/watchdog.

**Cost.** A Kafka port that another program really has is reported 3 s later.

## An address that is spelled otherwise

**How it showed.** By reading, and then in a test. A watchdog that outlives its replica is asked for the port at a socket that is named after the configured address. A restart with
`localhost` or `0.0.0.0` in place of `127.0.0.1` asked at another name, and failed after 3 s.

**Fix.** If the port is still in use after half a second, the replica asks every watchdog that holds that port, for whatever host.

**Tests.** `TestAPortIsReclaimedHoweverItsAddressWasSpelled` fails without it. `TestAWatchdogAtAnotherPortIsLeftAlone`.

**Cost.** Such a restart can end the forwarding for another killed replica that had the same port on another address of the machine.
The programs of 373dcb2 and before ask no watchdog, but they refuse this program's directory anyway.

**Review.** An independent review found one more spelling: a config may give the port with leading zeros, and ports were compared as text. They are now compared as numbers. The first test's last case failed before.
