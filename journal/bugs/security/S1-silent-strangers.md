# S1: strangers with no password stopped the log

2027-01-05

**How it showed.** 2,500 silent sockets at each peer port kept replicas from connecting, so nothing was saved for 32 s after a
rolling restart. With a limit of 1,024 open files, silent sockets made all five replicas exit with "the disk failed".

**Cause.** A full gate accepted only 1,024 connections a second, so a peer's connection sat in the kernel's queue for longer than
its dial lasts. Nothing tied the gates to the limit on files, and a failed open was final.

**Fix.** A full gate still waits while most strangers are logging in, since an honest crowd would otherwise be made to start again
for ever. Once most are not, it never waits. It closes a stranger from the address that has the most, silent ones first, or else
turns the newcomer away. Members' addresses, and those that have logged in before, have eight places kept. At start the gates are
fitted to the limit on files, less a reserve. The disk waits for a descriptor instead of failing.

**Test.** `TestAFloodOfStrangersKeepsNobodyWaitingAndTakesNoHonestPlace` in internal/net/gate,
`TestRunningOutOfDescriptorsOnlyDelaysTheDisk` in internal/server/disk, and `TestStrangersCannotUseUpAReplicasFiles` in
test/security.

**Cost.** A node with a low limit on files takes fewer clients, and says so. Below 1,024 it refuses to start. During a flood,
honest connections from the flooding address may be closed and must try again.

**Review.** An independent review reran the cases, and also put 5,000 strangers at each native port, where a new client's append took 0.9 s,
and 2,500 at each HTTP port, where `/healthz` took 0.4 s.
