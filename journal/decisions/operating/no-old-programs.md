# No old programs beside new ones

2027-01-08

**The problem.** Fields are positional, so a new one needed a new protocol version, and a new version stopped the log for an upgrade. To keep
upgrades rolling, three releases stayed at version 7 and hid new facts in old fields: a digest as a replica's ID, a count of files as a position,
three flags in an offset. Every rule then needed a second branch for a peer that did not send the fact. Three known bugs lived only in those
branches: [W31](../../bugs/kafka/W31-a-leader-without-the-tombstone.md), one case of [W2](../../bugs/kafka/W2-forgotten-producers.md) and [S12](../../bugs/storage/S12-a-short-disk-leads-again.md).
Two more were open because no field could grow: [W21](../../bugs/archive/W21-two-logs-joined-into-one.md) and [W47](../../bugs/recovery/W47-a-stamp-used-twice.md).

**Decision.** Version 8 refuses every other version at the handshake. Stored data still opens.

| was | is |
| --- | --- |
| a reminder behind a reserved tag, sent only to a run that had shown it could read one | a plain field of every envelope |
| a stamp's CRC, for a pulse in a fake sighting | XXH3-128, seeded by the run's boot number, in the reminder. About 12 more bytes a stamp |
| free files in `WantedRoom`, from followers only | `Pulse.FreeFiles`, from everyone |
| a handover after refusing a user, since an old follower did not tell its room | none |
| three flags and a second offset in `HeardUntil` | four fields |
| nonces and dated queries, only towards an upstream that sent no reminders | always |

Nonces could have stayed conditional, for relays alone. That would save a follower three bytes in each forwarded write, and keep two switches
that no drawn seed ever set. Now every seed runs what production does.

## How a message grows

| option | why not |
| --- | --- |
| Protobuf for control messages | A second codec and a generator, for types that share marks, outlines and proofs with the stored formats. Not built. |
| A length before every nested type | Lets anything grow, but costs each append and each result a byte and a second pass. Not built. |
| **Last fields are optional** | Chosen. A message already has a length. Decoding gains one comparison, and no message gains a byte. |

The first idea was to ignore unknown last bytes everywhere. For a request that would drop what a newer client asked for, in silence.
Every zero field is coded as zero bytes, so a replica takes a request whose unknown bytes are all zero, and refuses any other.
Writes and results travel in lists, so they still need a version, as does a new kind of message.

## The handshake

The replica's core used to check a client's version. But a client may send requests behind its `Hello`, and the listener decodes those first. Once
their formats differ, it would answer "malformed bytes" before the core had seen the `Hello`. So the listener checks it.

Tried with the real programs: clients of c9658bc and 373dcb2, a replica of c9658bc in both directions, and a new client at c9658bc each print both
versions. A client of a6f969f cannot parse any later `Result`, and says "malformed bytes", as it did against c9658bc.

## Stored data

`test/releases` has a cluster of three replicas from each of a6f969f, 373dcb2 and c9658bc, in 56 to 92 KB each. The expected contents are what
that release itself answered over HTTP and Kafka's protocol.

An unpacked directory is a copy, and so Lost. Three ways round that were weighed:

- A switch in the program would be a way to lose data in production.
- An image of a file system keeps the identities, but needs root and a loop device.
- **The test writes the new files' two identities into the old manifest,** and leaves its version and all else alone. Another test leaves one
  of the three as a copy, and sees it rebuilt from old frames.

A wrong guess: the first fixtures filled segments with entries of 100 KB, and the last round of writes then straddled an archived segment by chance.
Each filler now ends a segment. The log records addresses, so each fixture has fixed ports.

## Changed tests

The requirement changed in each case.

- Deleted, since they staged an older peer or its bytes: both tests of `wire/reminder_test.go`, `TestAnEarlierReleaseIsSentNoReminder`,
  `TestASightingThatHasReachedNothingIsPassedOver`, `TestFreeFilesAreNoRequestForRoom`, the two `…DuringAnUpgrade`, the two `…OfTheLastRelease`,
  the "earlier release" cases of `TestHeadroomIsWhatAMajorityHas`, `TestNobodyStaysRefusedByAReplicaThatCouldNotForgive` and the two
  `TestARevertedFollowerTakesNoForgotten…`, the round `going-back`, and the probe of P111.
- `TestRelaysWithNonces` ran three scenarios with a switch that is gone. Those scenarios now always have nonces.
- `TestEachLeaderThatRefusesAUserHandsOverOnceInTenMinutes` is again `TestAUserThatIsRefusedCausesNoHandover`.
- `TestAnAnchorPassesBetweenReleasesWithAndWithoutAVote` keeps its reading half, as `TestARecordOfVersion1HasAVoteOnlyIfItWasWrittenWithOne`.
- The proxy's tests answer each write under the ID that it was given, and no longer assume that IDs count from 1.
- The rounds `upgrade-fourth` and `upgrade-orderly` start from c9658bc, not e42393b.
