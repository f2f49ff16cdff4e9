# H8b: default franz-go paused in a rolling restart

**Found by** an independent test, once, with 5.2 s. Staged with 30 producers and each replica down for a second, ten paused for 7.5 to 7.8 s.

**Cause.** A replica that was killed left its watchdog to forward new connections. One that stopped in order killed the watchdog, so its port refused at once. franz-go then waits until its metadata is 5 s old.
In a rolling restart the answer can name the replica that stops next, and it waits again.

**Fix.** After an orderly stop the watchdog forwards for 2 s, and `serve` waits for it, having let go of its directory. No metadata names the replica by then, so at most 3 s of the wait are left, and the client has saved something between any two waits.
The same staging then had 2.1 s at worst.

| option | why not |
| --- | --- |
| A leader hint | The journal's reason stands: franz-go 1.22.5 follows one only to a higher epoch, and a follower's stop raises none. |
| To leave the watchdog behind, as after a kill | systemd and containers end it with the replica. They also send it SIGTERM, which it now ignores for these 2 s. |
| To go on serving after the others have stopped naming the replica | It needs a new message between replicas, and gains nothing over forwarding. |
| To forward for 5 s | It would remove the pause, but keep a voter away for 3 s more in each step. |

**Test.** `TestDefaultFranzGoOutlastsAnOrderlyStopJustAfterARefresh`, which saw 6.1 s without the fix. It sends the watchdog SIGTERM itself: systemd was not run.

**Cost.** A node whose Kafka port has had a connection takes 2 s longer to stop, unless no other replica answers. A new process for the same replica gets the port at once.

**What is left.** A client that is sent to a node in the instant of its stop still waits 5 s, if that node has never had a Kafka connection. So do all on other systems than Linux, or if no other replica has an HTTP address.

## A batch that arrives during the stop

The test later failed 2 of 14 runs, with pauses of 5.7 and 6.0 s. Both times franz-go logged "produce request had retry batches" before the leader had stopped, and then waited for metadata.
A client that has had such an answer does not dial again meanwhile, so forwarding cannot help it.

**Likely cause**, from the logs and the source. The error code itself was not captured. A replica that is shutting down refuses writes with `Unavailable` (`replica/writes.go`).
The Kafka door does not resubmit that, and answers `NotLeaderOrFollower`.

**Fix.** The door hangs up on franz-go in place of that answer, so it dials again, and reaches the watchdog. It does so only for a batch with a producer ID, since the answers to others in flight are lost too.
Other clients still get the error. So does franz-go for a connection's first request behind a proxy, where a close would make it fail its records.
To pass writes on until the replica stops would not do: it stops once none is in flight, so under load it would always wait for its deadline.

**Tests.** The test above again allows no pause of over 5 s. `TestAStoppingNodeHangsUpOnlyWhereARefusalWouldCostMore` has the rule.
