# L63: an archive with every sealed segment could not be restored

**How it showed.** A cluster that had used `delete_old` was given an archive, which caught up. Every disk was lost before the open segment was
sealed. `restore` said that the archive held no log, though it had 19 whole segments. After a give-up, it kept 203 of 3,002 entries. On a busy log this
lasted for as long as the archive had a backlog. Found by an independent test of the operator's tools. [H4](H4-rescue-commands-fail.md) had left it.

**Cause.** No replay can pass a deletion or a give-up, so a later state is needed. A replica can upload only its present one, and a restore used a state
only if the archive had all of the log up to it.

**Fix.** If a deletion or a give-up keeps a replay from segments that the archive has, the restore starts from the newest state although that is ahead
(`internal/core/storage/rescue/ahead.go`). It checks the segments as before, and the seed gives up the log between the last of them and the state. Named client IDs are wound
back, so that no retry is told that an entry there is saved. `found` refuses a survivor that has some of that part. Only the reader changed, so the
archives of e42393b are restored too, which was checked with that release's processes.

Uploading a state as of the segment's end would not do. After a deletion no replica has one or can compute one, and it would not help the archives that exist.

A forced restart cannot join such a state to a survivor that lags behind the archive. It reported the later segments as of no use, or only as `UNUSED` if
they were few. It now reports `DAMAGE` whenever a restore keeps more, and says to use that (`TestAForcedRestartSaysSoIfARestoreKeepsMore`).

**Tests.** `TestARestoreKeepsTheSegmentsThatOnlyAStateAheadOfThemCanReach`, `TestASurvivorWithSomeOfTheTailIsNotFoundedOver`,
`TestAStateThatIsAheadIsTakenOnTheArchivesWord`.

**Cost.** No format changes. Such a restore needs `--despite-damage`. If the missing part had entries, their indexes stay taken, and consumers must be moved past them.
A named ID whose remembered appends all lie there is retired. The new cluster uploads a state with each segment of that part.

## What is left

None of these has a test.

- If the archive has whole segments beyond a hole, the seed gives those up too. The new cluster then archives nothing until they are moved ([L36](L36-an-upload-replaced-what-was-given-up.md)). The restore and the logs say so, and `status` does not.
- The new cluster files empty segments for that part in the dead cluster's folder. A later restore with the dead cluster's ID lists them as `UNUSED`, and says that they were committed.
- `force-restart` can report as `DAMAGE` a frame that the cluster had already given up. It then needs `--despite-damage`, though nothing more is lost by that frame.

`status` has since come to name the object, as `TestStatusNamesTheSegmentsThatARestoreGaveUp` shows.

An independent test of this fix found the first two. The third has not been traced.

## The false `DAMAGE`, traced

It had three sources. The search for gaps on the survivors, and the one in `--read-archive`, never looked at the state's `GivenUp`. And a forced restart copied the damage of the archive's own replay, which stops at the
hole if no later state can be used yet. That is now taken back if the segment reads whole once the survivor's `GivenUp` is skipped. A gap of which any part was not given up is still reported.
`TestAFrameThatWasGivenUpIsNoDamage` tests it. `TestAPageIsRebuiltBesideASegmentThatWasPartlyGivenUp` used to require one such report, and now requires none.

`TestARestoreReportsNoDamageInASegmentThatWasGivenUp` shows what is still open, and is expected to fail.

2027-01-10: its last source was the search for absent objects, which counted a segment that had been given up whole. It no longer does.

## 2027-01-10: ties by 32 bits (W21b)

Across a lost frame, a rescue took a matching CRC in one source's index as proof that another source was the same log. Such a match now proves nothing by itself.

I expected that to send many sound rescues to `--trust-unchecked`, which is a weaker check than 32 bits. It did not: of 1,898 rescues in stories 6000001 to 6000090, 461 were refused and not 460.
Two scripted cases did need the flag, in each of which a survivor has lost just the other's last frame. There the next frame's link has all 128 bits, so that now ties them, together with the index.

No test has two frames with one CRC. A frame that is in doubt is still checked against an index by its CRC, but no longer counts as tied by that.

**An older refusal of two sound survivors.** Seed 3 of the scenario `forced-restart` then needed `--trust-unchecked` with no damage at all. I first blamed the change above, but 122d1224's rules refuse the same disks.
The leader had died with one write landed and the one before it not, and the other survivor had just that earlier frame. So they shared neither. The later frame's link names the earlier one, which now ties them if the disk that lacks it is undamaged.
