# adopter-7: `add-host --relay` writes over a voter's files

2027-01-09. Found by an independent test that played an adopter's first week, on real processes.

**How it showed.** After the standby's drill, node-1001.toml has `id = 6`. Adding the next standby replaced that config, key and certificate with a relay's, and exited with 0: 3 runs of 3.

**Cause,** from reading. `addHost` picks a number by the IDs in the files, and `security.Enrol` writes over what is there.

**Fix.** `addHost` passes over any number that has a config, whatever ID that now gives. It costs nothing.

**Test.** `TestANewRelayWritesOverNoOtherNodesFiles`.
