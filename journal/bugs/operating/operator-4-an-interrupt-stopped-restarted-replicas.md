# operator-4: Ctrl-C at `tideline restart` stopped the replicas that it had restarted

2027-01-09. Found by an independent test of the operator's tools.

**How it showed.** With `restart-one` on one host, two replicas were back. After Ctrl-C both exited, and the log stopped.

**Cause.** `nohup` leaves a process in its caller's group, and the program asks for SIGINT though the shell had it ignored. The command also killed the script, perhaps between a stop and a start.

**Fix.** The script uses `setsid`, and ignores the interrupt itself. The command lets a step that has begun finish. A second Ctrl-C still ends it at once.

**Test.** `TestAReplicaOutlivesAnInterruptOfWhoeverRestartedIt`. **Cost.** None: `setsid` comes with `flock`.
