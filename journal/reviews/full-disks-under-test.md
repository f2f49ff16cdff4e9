# Full disks under test

**Current.** An independent test of [the reserve](../decisions/storage/a-reserve-for-removals.md), the note of users, resumed TLS sessions, silences and late admin calls lost no entry.
It found six ways for a cluster to stay full, one early expiry and one check that was passed over. Those are fixed, and four rarer ways to stay full are not. 2027-01-10.

## What was tried

Three real replicas had a tmpfs each, of 80 to 200 MB, with segments of 2 MiB. Other files took every block. The machine was crowded, so only answers were judged. A cluster was *stuck* if it saved no append for 40 s.
After each round every replica's copy of the living streams was compared with what had been acknowledged. Rounds in which retention kept the disks from filling are not counted.

| trial | before the fixes | after |
| --- | --- | --- |
| Fill, then delete, trim or erase. Before and after that, by chance: a kill of all or of the leader, a follower down or wiped. With no archive, with one, with `retain_mb`, and with topics that outlive the archive | stuck in 9 rounds of 24 | 5 of 38 after the first four fixes, 2 of 68 after six, and 0 of 30 after all |
| With an archive, kill the leader within 1.2 s of the deletion | stuck in 3 of 4 | 0 of 12 |
| With an archive, kill all within 0.2 s of a trim | full for a minute in 8 of 65, with six of the fixes | 0 of 60 |
| A log that lives on reused files is restarted, or upgraded from 122d1224 | all 100 appends refused in 3 runs of 3; 122d1224 saves all | all saved in 2 of 2 |
| An open transaction and a group's offset of librdkafka's, through a deletion and an election | | right in 10 of 10 |
| A state of 56,000 streams, or 572 trims, before the deletion; an upgrade of a full cluster | freed in 3 of 3 | |
| The state grows by 1.4 MB beside a log on reused files | | a few refusals at a time; 122d1224 is stuck |
| Users are added, removed, and given other passwords and rights. All are killed at once, and rescued up to ten times in a row, by `restore` or by `force-restart` from a level or a stale disk | 26 rescues, 10 of which used the note. Every living user had exactly its rights, and no dead password worked. | |
| A TLS ticket with no login, with a removed user's, under the peers' name, and a replica's own | each refused, or not resumed | |
| Five IDs at a quota of five, one in use, and an election | the idle ones made way after 360 s, and the other stayed | |
| Late deletions and trims as librdkafka's, after the connection's own creation, a creation that found the topic, or an election | 0 of 30 took a newer entry | |
| One, two and three of librdkafka's admin clients take turns with a topic | 0 of 180 calls failed | |

A client that trusts only a replaced authority can still resume a session with the node that proved itself under it, until that restarts. No other node has the ticket's key, so that breaks no promise.

**Not tried:** relays, five replicas, a real file system, S3, a full archive, a user past its share, a state of over 5 MB, a revoked replica's key against a Go client that has a session, and other admin clients than librdkafka's.

## What was found

Each test fails without its fix.

| what happened | why | the fix | test |
| --- | --- | --- | --- |
| An ID whose appends were refused for six minutes of full disks expired as soon as there was room. Its retry got `unchecked`. | The whole outage counted as one silence. After a day of it every issued ID and idempotency key would have gone. | A silence counts for at most 42 s. | `TestTheTimeOfFullDisksExpiresNoID` |
| A Go program's `VerifyPeerCertificate` was not asked again, so it went on with a certificate that it had revoked. 122d1224 asks each time. | crypto/tls skips it for a resumed session. | Such a client resumes none. | `TestAClientsOwnCheckOfCertificatesJudgesEveryConnection` |
| A restart made a working cluster full for good. | A start asked for the checkpoints' whole margin beyond the *present* state, though half is enough. One more block was refused. | The disk is full only if it cannot have the half. | `TestARestartDoesNotMakeADiskFull` |
| An erasure freed nothing, and nor did later deletions behind it. | Only a collection of the whole log dropped erased entries. The estimates and shorter cuts took them for live. | Every collection drops them. The erasure still ends only with a whole one. | `TestAnErasureFreesDisksThatAreWhollyFull` |
| With an archive, an election in the second after a deletion left the disks full. So did trims that had reached the last segment. | See below. | | `TestANewLeaderGoesOnFreeingFullDisksThatHaveAnArchive`, `TestADeletionFreesFullDisksThoughTrimsHaveReachedTheLastSegment` |
| If the archive was away for 8 s after a deletion, the disks stayed full when it returned. | The wait was taken for a copy that had proved too large. | A pass that wrote nothing is tried again. | `TestFullDisksAreFreedOnceTheArchiveIsBack` |
| After about one kill of all in ten, a trim freed nothing for a minute. | A removal that was applied while the cleaner looked up the streams' starts counted as seen. A wrong guess was that a new leader offers no reserve. | It goes by the last removal before that search. | `TestFullDisksAreFreedByARemovalThatCloselyFollowsAnother` |

### A restore point in the last segment

A collection waits for a restore point, which takes a seal. Full disks can afford one. A new leader knew of no point, and could not make another.

| option | verdict |
| --- | --- |
| Let full disks delete with no restore point | For some seconds a restore would replay segments that nobody can mend. Not built. |
| Let followers keep track of the point | It would not outlast a restart of all. Not built. |
| Record it in the log | That adds to the state, and old logs would lack it. Not built. |
| **Read the latest archived state, which says what it lists as archived** | One read, and only in the last segment. The leader shortens the collection's cut to that, and asks for no later state meanwhile. |

The simulator's scenario had a crash only before the deletion. `deletion-on-full-disks-and-an-election` has one after it. Its first draft failed 3 seeds of 12 before the fix, and 1 of 30 after it, for another reason: room-6, below.

### A reboot beside a full follower

One of three disks filled first, and had no file for the open segment. Another replica then rebooted, and could not be proven without a commit, which needed the first. Nobody challenged the leader, since on full disks no other would do better.
The scenario was at first given memory marks, which only hid that. They are gone again, and it names seed 12.

A leader now gives up its term when a majority has had its whole log for 0.6 s without a commit, a full disk lags, and every voter could vote (`needsRestartedVoters`). An election that hears all counts the rebooted replica.
Of 200 seeds, 3 failed before and 1 does now. To count that replica within the term was not built: it would be a bet, which strict recovery forbids.

## What is left

- **room-3.** Each deletion that is sent alone takes a block of the reserve. 924 of small topics at the log's end used it up, and the one that would have freed the disks was refused. With segments of 64 MiB that takes about 29,000.
- **room-4.** A busy log archives a state every 16 segments. If it reaches the last segment with no other, there is nothing that a collection may delete.
- **room-5.** 122d1224 reserved no room for checkpoints without retention or a removal. A state that had grown by 2 MB just before the disks filled could not be saved after the upgrade either, so the deletion freed nothing. With a checkpoint in between it did.
- **room-6.** What is left of it is seed 85. The full disk had taken on two segments of frames before it knew, and a vote queues behind those, so it is as good as hung. The cure is to let a vote overtake them, as a drop does.
