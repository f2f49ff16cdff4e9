# H15: three whole copies were not enough

## Three flipped bits

**How it showed.** All five crashed, and three disks each had one flipped bit, in different entries. Every entry was whole on four disks,
and nothing was saved until a forced restart.

**Cause.** Any damage since the checkpoint made a disk Lost, and a Lost disk abstains, as if it had forgotten everything.

**Fix.** Since [L5](L5-damage-to-the-last-write.md) the floor is above all that a replica has acknowledged. A disk that is only damaged
keeps that mark as `Held`. If a candidate's log is at least as good, its ballot says so, and in an election *by all* it counts as an
Unproven voter's would. Otherwise it [refuses](L21-old-disk-beside-a-damaged-holder.md). `Held` is given up if the directory is a copy, if a peer's sighting or
the anchor shows that the disk is old, or if the anchor or the generation file is missing.

**Tests.** The scenarios `three-damaged-logs`, which must resume, and `three-damaged-holders`, which must not. `TestDamagedLogsElectOnlyALogAsGoodAsTheyWere`, and
`TestOnlyADiskThatIsMerelyDamagedRemembersItsEnd`.

**A loss that the fix brought.** With three voters, a damaged old machine of one replica agreed with a candidate, while a damaged holder of later commits abstained.
The candidate won by all, under strict recovery too. Schedule 2340 of `TestRandomSchedulesWithClonesAndDamage` found it. That test was first narrowed to a minority
of bad disks, and an independent review rejected that. Its workload is back, and now no damaged voter's ballot counts if any voter abstains.

**What still stops.** A damaged replica does not stand, so some undamaged one must have a log as good as theirs were, and every voter must answer.
Blocks that cannot be read at all count as before. Three bad disks are outside the promises, and a forced restart pieces such logs together.

**Cost.** One flag in a ballot, and one mark in the manifest.

## A disk at a new address

**How it showed.** The third of three surviving disks was put in another machine, and every config corrected. Its peers went on dialling
the address in the log, which only a leader can change.

**Fix.** A link that fails tries the config's address and the log's in turn, and stays with the one that works. So a stale config does no harm either.

**Test.** `TestAReplicaIsFoundAtEitherTheLogsAddressOrTheConfigs`.

**Cost.** Where the two differ, a reconnection may spend up to a second on the wrong one.

**Review.** An independent review found that a damaged run which counts could [fork the log](L10-two-runs.md) beside a second run of its replica. That is fixed.

## Why three damaged logs must wait for a voter that is down

In one run 5 dies, and 1, 2 and 3 restart damaged, each remembering that it held no more than 4 has. In another, images of 1 and 2 are taken at that point.
1, 2 and 5 then commit x, 5 dies, and 1 and 2 restart from the images, with the same damage as 3. The four that are up are the same in both runs. To resume
would lose x in the second, although 5 has it and may return. With one intact disk up, promise 5 asks for nothing, so that bet would widen the exception for no promise's sake.

Nor may they elect a log that is shorter than theirs were: the three are a majority, so what they held may be committed. A forced restart pieces it together.

`TestThreeDamagedLogsWaitForAVoterThatIsDown` plays both runs, and requires the wait, and that nothing is lost once 5 is back.
