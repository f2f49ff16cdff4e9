# The whole check on a crowded machine

2027-01-09. The whole check ran at a load average of 260 on 32 cores, and three tests in real time failed. Running the rest found a fourth.

## A test whose premise was gone

`TestAClusterThatIsOutOfReachIsReplacedOnlyOnRequestAndThenStops` put a secure cluster out of a rescue's reach by giving the rescue no security. Since [t-secure-7](../bugs/operating/t-secure-7-a-failed-check-is-no-death.md) that rescue does reach it, so the test relied on the bug. Now the replicas advertise client addresses at which nothing listens, and the harness dials where they do listen. No assertion changed.

## The three, whose causes are not proven

`TestAfterAnAbortSaramaIsSentToWhereItAddedItsPartitions` panicked when a door hung up, which ended its whole package and printed no replica's log. A door hangs up when its replica cannot give a current catalog, which is the likely cause. A hang-up still fails the test, now with the logs. It also asked five nodes in turn within the two seconds for which the answer holds, and now asks them at once. Before that, six copies on one core failed 3 runs of 56, none by a hang-up.

`TestStrictRecoveryWaitsOutAnUnwitnessedRollback` resumed after 5.29 s, against a limit of 5 s. In that run a process took about 3 s to log its first line. Eight more runs with the race detector took 0.3 to 0.6 s. Eight of 0290201e, while the load rose to 300, took 0.3 to 10.7 s, so the failure is older than the changes since. The test is unchanged.

In `TestEveryFaultWithTLS`, killing and restarting five replicas took 13 s, so the run ended before its last three faults. The audit passed. The first guess was the day's changes to security. But with the race detector the producers' pause was 1.6 to 2.1 s in three runs, and 1.4 to 3.4 s in three of 0290201e. The replicas' logs were not kept, so where the 13 s went is not known. The test is unchanged.

## Also seen

`TestTheUserCommand` failed once at a load of 300. An admin changed its own password, the first try went unanswered, and the retry logged in with the old one. The command said that the outcome was unknown, and to keep the new password. That is true, so the test was wrong to refuse it. It now requires that the printed password works then too, and that one of four such changes is answered.

`TestDefaultFranzGoOutlastsAnOrderlyStopJustAfterARefresh` failed once at that load, with a pause of 5.7 s. Just after the handover franz-go logged "produce request had retry batches", and then waited for its next metadata. So a stopping leader may still refuse a batch that is in flight. That is not traced.
