# seeds-6: a newcomer could not tell a replica that it was reverted

2027-01-09. Fixed. Found by the simulator: `--mistakes` seed 910000237 at 0290201e, one of 2,000.

A machine that is loaded from a snapshot stops, and its next run counts as a reboot ([K40](K40-a-resumed-machine.md)). While it stops, a peer's echo can still show that it was reverted, and the disk is then lost.
That check heard only peers in the roster. The roster is part of the reverted memory, so a replica that had joined since the snapshot was ignored. Nothing was lost in this run: the replica still stopped.

It now hears any replica that is not known to be removed, as a running one does. The echo must still name this run.

The scenario `reverted-before-a-newcomer` failed 6 of 100 seeds without the fix, and none with it. It costs nothing.
