# The audit trail

## The problem

In a trial for a Kafka shop, one admin widened a user's rights, trimmed a stream, erased a customer and deleted a topic. No node's output named that admin, the topic or the change of rights.

## Where an event is made

| option | exactly one event? | verdict |
| --- | --- | --- |
| The door appends one after the answer. | No. A kill between the two loses it, and an unknown outcome leaves the door to guess. | rejected |
| Each replica derives events as it applies commands. | Yes, but commands do not say who asked or from where, and a derived entry has no bytes in the log for a reader to be sent. | rejected |
| The leader puts an ordinary append behind the change's command, in its frame. | Yes. Tickets and receipts already make a retry yield no command, and so no event. | chosen |

Three commands needed more. A change of members has a frame that Raft makes, ahead of the leader's open round, so an entry there would take an index that the round had already given out.
Such a request now begins its round, and Raft asks for the event as it proposes. Retiring a relay and giving up a part of the log are made again by a retry, since they do no harm twice, so the leader looks for an earlier one.

The client's address travels beside the write in its bundle, under a tag of its own, and only for writes that have events. A client's own message cannot carry one. An append pays one comparison of its stream's name.

## What readers of the whole log see

An entry must take an index, because every stream's tree is ordered by index.

| option | cost |
| --- | --- |
| Reading the whole log needs an admin. | Every present user with `read = "*"` is locked out. |
| Show the trail to admins' reads of the whole log, and hide it from others'. | Two users hash different logs. An admin's mirror meets entries that it can neither parse nor append. The feed, the fan-out stage and Kafka's shared batches for `_all` must all know rights. |
| Show blanked entries. | Indexes stay dense, but every consumer meets an entry with no value. |
| Report them as removed. | Programs that count removals are told something false. |
| **Send it only to a read that names it.** | Gaps in the indexes, which the protocol and every client already allow for, since prefixes, compaction and rescues leave some. |

The last needs no rights below the session, so relays and edges needed no change. A reader is told at once when it has passed an event, or a Kafka consumer of `_all` would show a lag of one for ever.
A silent gap cannot be told from a loss, as `tideline bench`'s own audit showed. So a reader that asks to hear of removals [is told of events' indexes too](../../reviews/the-trail-and-listeners-under-test.md#gaps-in-the-indexes).

## Full disks

An event shares the frame of its deletion, and that frame's claim on the reserve. A lone deletion takes one block of 4 KiB with or without it. The trail's row never leaves memory, so no deletion waits for a generation to turn.
Rejections have no claim. The first design let nobody trim the trail. But a program that trims a queue each second adds about 17 MB of events a day, which nothing could ever free, so an admin may trim it, and that is recorded.

## Room in the frame

The leader sets aside a bound on a write's events before it decides, and refuses as too large one that could not fit with them. An import of users is the leader's own and cannot be refused.
With an event for each user, a file of 10,000 waited for a frame that could never hold it, which a test of many users found. An import now has one event.

## Rejections

A node reports at most 33 events in 5 seconds, which is under 200 MB a day at about 300 bytes each. A token bucket was considered, but under a flood it drops the one denial that matters with the rest.
A table that counts alike ones together, and gives no user over half of its places, keeps it. A report whose outcome is unknown is not sent again, so a count can be too low and never too high.

## Cost

One replica on two cores of a crowded 32-vCPU VM, on tmpfs, before and after, three times in turn. The noise is larger than most differences.

| | before | after |
| --- | --- | --- |
| 300 topics, created one at a time by Kafka | 0.41 to 0.55 s | 0.28 to 0.43 s |
| 10,000 in one request | 0.57 to 0.65 s, and 103 to 187 ms of processor | 0.50 to 0.64 s, and 169 to 211 ms |
| `BenchmarkHarrowgate` of the fan-out stage, for each message | 1.7 to 2.2 µs | 1.8 to 2.1 µs |

Two of the scenarios of a deletion on full disks pass 24 seeds each with the trail, as they do without.

## The simulator

The ledger derives the events that are due from each committed command, by code of its own, and requires them in the same frame and no others. It also fails on a password's key or an entry's key in an event, and on any event before the upgrade is finalized.
Its first check for keys matched the topic `keyed`, and a deferred second check hid that behind "lacks the events", which sent the search to the leader's idea of the format for a while.
The notice `audited` first went in the list that every sweep must reach. Plans draw from that list too, so 7 of 16 seeds without users changed, which a comparison of trace hashes showed.
