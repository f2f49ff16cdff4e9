# The benchmark killed a node while it was slowing it

2027-01-09. Found by repeating `TestEveryFaultWithTLS` under the race detector, with two copies on three cores.

**How it showed.** "slow_disk at 5 s: node-1: connection refused", and the run had no figures. The first guess had been the second that peers have for a dial and its handshake. The logs showed nothing of that.

**Cause.** `slow_disk` waits for a leader, and on a slow machine it found one just as `kill` was due. A slow node is not down, so both chose it, and the kill came first. Undoing a slowness did look whether the node was running, but a kill could come just after that look too.

**Fix** (`bench/faults.go`). Faults take turns at each node, and a node that is not running is neither slowed nor restored to speed. It costs nothing.

**Test.** `TestANodeThatAnotherFaultHasKilledIsNotSlowed`.

**What is left.** The run's 20 s are fixed, so the test still fails if five replicas need [13 s to restart](../../measurements/a-check-on-a-crowded-machine.md). In one of these runs they took 7 s.
