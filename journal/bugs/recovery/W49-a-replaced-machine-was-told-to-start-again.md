# W49: a replaced machine said that it had been reverted, and should be started again

2027-01-05

**How it showed.** In the round `displaced`, at `85e3124` with seed 13001. The old machine exited, and its disk counted as lost. But it gave the wrong reason, and advised starting it again, which would displace its successor.

**Cause.** The first that it heard was a sighting of its successor's acknowledgement. A sighting names no run, so that looks the same as an acknowledgement which a revert made it forget. The error named only the revert.

**Fix.** The error and its notice name both causes, and the error says to leave the machine stopped if another runs as that replica. What the replica does is unchanged. It still cannot tell which cause it was.

**Test.** `TestAReplacedMachineIsNotToldOnlyThatItWasReverted` fails without the fix. The rounds `displaced` and `reverted` then held under the same seed. Nobody else has reviewed it.

**Cost.** None.
