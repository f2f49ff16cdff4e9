# K48: a wide append while the leader's disk fills

A review found by reading that such an append got no answer until there was room. It was never reproduced.

[H1's fix](H1-full-disks.md) has since removed the cause: a wide append begins only once its room is reserved, nothing else is decided meanwhile, and a full store takes frames for reserved files.
`TestAWideAppendHoldsUpNoWriteWhenTheDisksFill` covered three full disks. `TestAWideAppendIsAnsweredWhenOnlyTheLeadersDiskFills` adds the leader's alone, and passed with no change to the code.
