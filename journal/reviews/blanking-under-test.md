# Blanking under test

2027-01-10. An independent test of [erasures in place](../decisions/removal/an-erasure-that-costs-what-it-erases.md), on a crowded 32-vCPU VM. No timing here means anything.

## Found and fixed

All four came from reading the change. No run of real processes met any.

| what | why | the fix | test |
| --- | --- | --- | --- |
| **A rewrite could destroy the start of its segment, on every replica at once.** | The wipe that follows a collection, or a restart after one, removes any leftover copy. It could run beside a rewrite, which allocated its copy again for each chunk. That made a new file, with zeros before that chunk, and it took the segment's place. A test that removes the copy at that moment, with no archive, lost segment 0 on three disks of three. | The copy is allocated once. If it is removed, the rewrite fails and begins again. | `TestACopyThatIsRemovedHalfWrittenReplacesNoSegment` |
| **A forced restart could not put back a lost object that had been blanked,** though a survivor had all of it. | It compared the survivor's copy with the first hash in the log. And the fence refused a copy that was not yet blanked. | The survivor's frames are blanked, and held to the amendment. | `TestARescueAtAnyStageOfBlankingKeepsEveryOtherEntry`, where 6 of 15 cases failed |
| **An object put back from a backup, as the runbook says, stayed unreadable,** and kept the erased bytes. | Only a disk could mend an object. | The leader blanks the object itself, and stores it if it then has the amendment's hash. It does not raise the fence, since its state may be older than that. | `TestAnObjectThatComesBackFromBeforeAnErasureIsBlankedAgain` |
| `inspect --entries` stopped at the first blanked batch. So would `force-restart --set-aside`. | They parsed it as any other. | They print what is left of it. | `TestInspectPrintsTheEntriesBesideABlankedOne` |

## Open

**t-erase-1.** Purges are repeated to catch late uploads, but nothing looks again at the blanked objects. A store that honours `If-Match` for an object that exists needs no such look.
In any other, the third fix removes the bytes once a reader or the scrubber meets them, and a pass can take 30 days.

**The simulator still misses a file's tail.** That planted bug also survived 200 seeds with values of up to 30 KB in segments of 64 KB, and more erasures. Larger values broke the plan's own bound on what waits for a disk.
The erased records are small and few, and one must lie in the last frame's shadow of a file that is reused and still kept. A step that writes an erased value there would close it. Until then only the unit test does.

## What held

[The trial](blanking-under-test.patch) has three replicas and a relay, with segments of 1 MiB. Go and franz-go write keys, values and headers that name a customer, to plain, stamped and zstd topics.
It erases one customer, and makes a fault as a copy appears on some disk, or at a random time. Then it searches every file, and compares all that is left by Go at each node, by HTTP and by Kafka, and runs `verify`.

- About 35 such erasures passed, through kills of the leader and of all, a reboot, a wiped disk, a disk rolled back, an absent replica or relay, a paused leader, a full disk and damage. Some had no archive, and some had records of 8 MiB.
- Restores and forced restarts passed, in the middle of a round and after it, with a further erasure in the successor. So did a roll from 0.2.0, with erasures before and after.
- In SeaweedFS with versions, three erasures under faults and a restore passed. That run then failed in its last search, when a version that it had listed was gone.
  An earlier one timed out as it waited for the archive, at a load average of over 200: with such small segments a round seals about 80.
- A blanked segment is read after every block list and page is lost, and a later collection purges its fence and lists.
- `make turnover`, for 4 minutes at 3,000 appends a second: the audit passed and all 15 erasures ended, in 9 to 104 s. Only the first two were blanked, since the topic was carried after that. It failed for its p99, which was 65 ms against 31.

Not tried: a real loss of unsynced writes, security and signatures, edges, gateways, `mend` by real processes, refused retries, and writes that were sure to go by a proxy.

## The changed tests

- The ledger's `IsCopy` is as strict as it can be. It takes only records that the log has erased, only once rewrites are ordered, and compares the rest with its own list.
- `BlankedSegments = 0` eases nothing, but it left rescues with no test of blanking, and the second fault was there. They have one now.
  With blanking on, all the tests of both packages that name erasures or late uploads pass, but for `TestAnErasureEndsThoughRetentionOvertakesItsCollection`. Its limits make a round seal thousands of short segments, which push its entries out of retention. With a dozen it passes.
- The other two are fair.
