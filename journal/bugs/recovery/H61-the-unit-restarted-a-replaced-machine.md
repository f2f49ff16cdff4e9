# H61: the unit restarted a replaced machine, which displaced its successor

2027-01-06. Fixed, but for a reboot.

**How it showed.** An independent review saw that `deploy/tideline@.service` restarts a machine that [is told to stay stopped](W49-a-replaced-machine-was-told-to-start-again.md).
It was staged on real processes, with a loop that restarts as the unit does. Replica 3 was frozen and rebuilt beside it. Then the old one woke, and the address led to it for a few seconds.
It exited, was restarted, and was admitted within 2 s. The new one was then told that it had been replaced, marked its sound disk as lost, and exited.

By reading, no entry is at risk. The old disk [counts as lost](L37-a-replaced-machine-restarts.md) at that start, and is admitted only once it has caught up.
But the replica moves to a machine that was given up, and the two can go on displacing each other for as long as the address leads now to one and now to the other.

**Cause.** That halt had the exit code of any other failure.

**Fix** (`classifyHalt`, in `cmd/tideline/serve.go`). `serve` exits with 3 if it was replaced, or was reverted with its memory, since it cannot always tell which. The unit does not restart it after that code.

**Test.** `TestTheUnitRestartsNoMachineThatMayHaveBeenReplaced` fails without either half. In the staged case the old machine now stays down, and the new one goes on. systemd itself was not run.

**Cost.** A replica that really was reverted stays down until an operator starts it. Those two halts exit with 3, where they exited with 1.

**What is left.** A reboot starts an enabled unit, and the program cannot tell that from an operator who has chosen to keep the old machine. The runbook says to disable it.
`TestAReplacedMachineThatRebootsDoesNotDisplaceItsSuccessor` shows it in virtual time, and is expected to fail. A cure needs the disk to record why it stopped, and a way for an operator to overrule that. It has not been tried.
