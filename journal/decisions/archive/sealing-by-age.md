# Sealing segments by age

2027-01-08.

**The problem.** Only sealed segments are archived, and one was sealed only at 64 MiB. In an independent review a restore recovered none of 10,000 entries that were a minute old, and nothing showed the lag.

**Chosen.** The leader ends the open segment with an empty frame once its first entry is `segment_seconds` old. Only entries start that clock, or the record of each upload would call for the next.
It seals nothing early while older entries wait too, nor without a whole file of spare room.

In one run of `tideline dev` with 10,000 entries, `status` showed a lag of 10 s after 10 s, and one segment and no lag after 23. The file then took 1.1 MB.

**The trap.** Every file is allocated whole, and retention counts the bytes that segments hold. One entry every 20 s would take 4,320 files of 64.5 MiB, or 280 GB a day, and retention would free none of it.
So the disk gained `Shrink`, and a short segment's file is cut behind its last frame, again after each fill. The first version cut at the size that the state lists. One slip in that list would have destroyed frames on every replica at once, so the frames are read instead.
`TestShortSegmentsTakeLittleRoom` holds that.
Likewise a state went up every 16 segments, which would be every five minutes. It is now skipped while it would outweigh the log since the last one, for up to 1,024 segments.

**Not built.** Uploading the open segment's tail as an object of its own needs no small files. But a restore and a forced restart take whole segments only, and each tail would need a hash and a signature.

**Costs,** computed and not measured. A steady trickle makes 1.6 million segments a year, which a restore lists, and as many files without `retain_mb`. The state lists the sizes of 65,536, which is 15 days of that.
Older ones count as full, so such a log leaves the disks for the archive earlier than `retain_mb` says. A shrunk file gives the next segment few used blocks. `missing_bytes` counts a short segment as full.

**Limit.** The lag is by the leader's steady clock, so no wrong date can upset it. But it counts from that replica's start at the earliest, and a restart may seal one segment that has no entry.
