# stop-1: a slow stop took 7 s, not 5

2027-01-09. Fixed. Found by [reading the documents against the promises](../../reviews/the-documents-against-the-code.md).

**Cause.** Only the replica's own work had the limit of 5 s. After it, `serve` waited 2 s for [its watchdog's forwarding](../kafka/H8b-a-rolling-restart.md), and up to a second each for the archive's copy of the anchor and for the last pulse.

**Fix.** Those three waits end 4.8 s after the signal (`machine.linger`). The wrong guess was that this must cut the forwarding short. The watchdog is a process of its own, and goes on as it does after a kill.

A leader with three franz-go producers was stopped once at each delay of its disk:

| delay | before | after |
| --- | --- | --- |
| none | 2.08 s | 2.09 s |
| 0.8 s | 3.68 s | 4.48 s |
| 1.5 s | 7.02 s, exit code 1 | 4.81 s |
| 3.5 s or 20 s | 7.03 s, exit code 1 | 5.07 s, exit code 1 |

The work itself varies with the writes that are under way. A replica that gives up does so at 5 s, as the manual says, and needs about 70 ms more to exit.

**Test.** `TestAStopWaitsForItsWatchdogOnlyWithinItsLimit`, in virtual time.

**Cost.** A container ends the watchdog with the replica. So there a stop whose work takes over 2.8 s forwards for less than 2 s, and default franz-go may pause as it did before H8b.
In such a stop nothing kills a watchdog that has itself stalled, as after a crash.
