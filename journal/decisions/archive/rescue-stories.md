# Random stories for the rescue tools

2027-01-05

Nearly every review of `force-restart`, `restore` and `found --seed` found another loss. The simulator's disasters never revert a machine with its memory, nor destroy every copy, so they could not.

`TestStories`, in `internal/core/storage/rescue`, draws a story from a seed: a cluster's life in lockstep, its death, and its rescue, up to three times over. A life has stopped replicas, leaders that are cut off,
replacements, retention, an archive that lags, and frames without entries. A third of the stories revert a minority with its memory, by telling the story twice, and another third also a majority, which forks the log.
Each death has nine fates: which disks survive and are given, what is damaged on them and in the archive, and where a command is cut short. After the last, the new cluster runs and gives up what it cannot find, or dies young.

The oracle learns each frame as it is written, and finds what a device holds by comparing bytes. It requires that

- what is committed and held is kept, or the report says otherwise, and what is kept and whole nowhere is named;
- nothing is archived that is not in the kept log, and no seed is planted over a frame that the disk knew to be committed;
- a cluster in which nothing was reverted is accused of no fork or edit;
- the new cluster takes appends, gives up nothing of which it had a copy, and serves the same entries from every replica.

It found [L32](../../bugs/archive/L32-a-spare-frame-was-given-up.md), [L33](../../bugs/archive/L33-a-hole-beneath-the-survivors-tail.md), [L34](../../bugs/archive/L34-no-checkpoint-after-an-earlier-rescue.md),
[L35](../../bugs/archive/L35-forks-that-a-rescue-missed.md), [L36](../../bugs/archive/L36-an-upload-replaced-what-was-given-up.md) and [W21](../../bugs/archive/W21-two-logs-joined-into-one.md).

    go test ./internal/core/storage/rescue -run TestStories -stories 1..500
    go test ./internal/core/storage/rescue -run TestStories -stories 7..7 -stories.trace

**Its limits.** The last 990 fresh stories had one failure, 9503, and there the oracle was wrong. The segment that was put back had the very bytes that the archive had lost, as its hash had shown.
The log that was kept ended before it, with `DAMAGE`. Such an upload is now allowed.
A review narrowed [the excuses](../../reviews/changed-tests.md#the-rescue-stories-excuses), and told about 1,700 more. Two failed, 30007 and 32375, and in each a report had told of the loss.
It has no anchors, signatures, relays or earlier releases, and the archive never lies. Where something was reverted, any `DAMAGE` counts as telling of a shorter log.
A story ends unjudged if a reverted leader's frame has taken the place of one that is whole nowhere, and this report or an earlier rescue's lists the lost entries, or names the gap.
It also does if damage hides every frame at which two logs part, which is [L13](../../bugs/recovery/L13-unwitnessed-rollback.md). A change in the replicas' timing changes the stories, and those that are listed for a bug may then no longer meet it.

**A second sweep** told about 6,500 fresh stories, of which 12 failed. Six showed faults: two of [W21](../../bugs/archive/W21-two-logs-joined-into-one.md#a-join-takes-a-consent-of-its-own), and [L49](../../bugs/archive/L49-a-young-clusters-archive.md),
[L50](../../bugs/archive/L50-a-longer-fork-passed-for-a-longer-log.md), [W36](../../bugs/archive/W36-leftovers-were-called-a-fork.md) and [W38](../../bugs/archive/W38-lost-hashes-outlasted-a-forced-restart.md). Four met what is left of W21 and of L22, and in the other two
[the oracle was wrong](../../reviews/changed-tests.md#joins-that-are-refused). About 7,500 more, told with those fixes, found three more cases of L50, and another of W21.
In seven the oracle was wrong, or lacked an excuse. So fresh stories still find faults, about one in 2,000, and all of the latest needed a log that had forked.

**A third sweep,** by an independent review, told 9,800 fresh stories, from 1100001, 1200001, 1300001 and 1400001 on. The first 2,500 found three faults: [L59](../../bugs/archive/L59-a-fork-in-a-checkpoints-last-frame.md),
[L60](../../bugs/archive/L60-uploads-beside-the-other-side.md) and [H45](../../bugs/archive/H45-a-mended-hole-stayed-for-an-hour.md), which needed no fork. The other 7,300 had [narrower excuses](../../reviews/changed-tests.md#joins-that-are-refused), and 6,300 of them all three fixes.
They found no fault. Two failed a new demand, which was [too strong](../../bugs/archive/W21-two-logs-joined-into-one.md#what-is-left). That is one fault in about 3,300, and one in about 1,800 over this sweep and the second, so more are likely to remain.

**A fourth sweep,** by another independent review, told 3,325 fresh stories, from 1500001 and 1510001 on. About 1,500 of them had the last change for H45, and the narrower excuse for a refusal.
One failed, 1511149, which is [L61](../../bugs/archive/L61-doubted-frames-beside-the-archives.md) and is now refused.

## Under the default

2027-01-08. All of the above ran with `strict_recovery = false`. By default a replica acknowledges frames before it seals them, and damage to those passes for a tear.

    go test ./internal/core/storage/rescue -run TestStoriesUnderTheDefault -stories 2000001..2000500

Of the first 3,900 stories from 2000001, ten failed.

| stories | what happened | fix |
| --- | --- | --- |
| 2000702, 2001141, 2001452, 2001839, 2002020, 2002518, 2003123 | A committed frame lay whole on a survivor, beyond a damaged unsealed one. The rescue left it out, and said nothing. | A disk that acknowledges unsealed frames is always read beyond its log's end, as a damaged one is. |
| 2000867 | After a fork the replay rejected one archived segment. A later one had a frame that the survivor had lost, and that was given up. | Such an object is used if it is shown to be this log's. |
| 2002347 | A sound survivor needed `--trust-unchecked`. It was filling in beneath a snapshot, and had no undoubted frame in common with the archive. | Links from the archive's last frame to its checkpoint tie the two. |
| 2000354 | [The oracle was wrong](../../reviews/changed-tests.md#a-predecessor-that-no-device-knew). | |

The two earlier fixes for the first kind had each looked for a sign of the damage: a torn tail, or a frame that follows the last. A restart wipes out the first sign, and a second fault the other. The wrong guess was that there is always one.

The tie by links was first made for any survivor. Two tests require the operator's word where damage has taken the frames in common, so it is now only for one that never had them.

The next 6,100 stories had two failures. In 2006063 the oracle was wrong. In 2008546 a page of hashes had never been uploaded, and one block list beneath it rotted. The page could not be rebuilt, so 64 sound segments
were unreadable, and were given up. A rebuild trusted any list that was there. It now also tries the hashes of the segments themselves.

The next 5,300 had three. In 2010482 a survivor of a fork within one term, with no checkpoint, filled a hole in the archive with its own side's segment. That now needs links to the objects beside it.
In 2013551 the state that was taken was of a replica that had never seen the seed, so a predecessor was forgotten. All survivors' are now merged. In 2011724 the oracle was wrong.

Of 5,700 more, from 2030001, five failed. In 2033716 the archive went on beyond the survivor, but had lost the states that a replay needed, and the report had no damage. It now has. The frames are still not joined to the survivor's.
In 2031839 and 2032286 the report had named the loss. In 2033501 a survivor of a fork filled holes with its own side's segments, since the objects beside them were compared only within one term.
In 2035288 two archived segments were not linked, since an earlier rescue had overruled the second. The replay suspects the first, as an edit looks the same, so that one was reported as lost and given up.
It now gives the frames that the survivors lack, if their index or their frames show it to be this log's, and it matches its block list. The index alone would not do: it has only CRCs, which an edit can keep.
The report still names the object, and with security it needs its signature. In that story the only survivor had never been started, and so cannot take a spare frame. The segment is still given up there, but the report now says that the archive has it.
So fresh stories still find a fault in about one of 2,000.

2027-01-09. 11350 more were told from 5100001 and 5200001, the first 3,100 at 3dabb3fc and the rest with the fixes of [K2](../../bugs/archive/K2-archived-frames-beyond-the-survivor.md), [K4](../../bugs/storage/K4-the-spare-checkpoint.md) and [W21a](../../bugs/archive/W21a-a-sound-segment-was-suspected.md), and
[a narrower excuse](../../bugs/archive/L60-beneath-the-other-sides-page.md). One failed, 5204044, as it does at 3dabb3fc. It was another case of W21a, and is fixed. The stories damage both checkpoints or neither, so they never try a spare.

2027-01-10. 1,500 more were told under the default, from 7100001, at 4be0def7. None lost anything, and one failed. In 7100416 the only survivor had been reverted with its memory, had frames in doubt beneath a snapshot,
and lacked those that would link them to its checkpoint. There was no archive. The forced restart refused, since it could not show that the disk held one log. That is safe, but its advice, to use one source alone, cannot be followed there,
and `--trust-unchecked` would keep the frames in doubt. It should offer to give them up. That is open.

1,500 fresh seeds of `sim --rescues` had the same numbers, and no rescue failed. Seed 7100250 broke promise 5: with a bare majority of three on disks that were 22 ms slow, the follower found the leader too slow, and there was one needless election.

2027-01-10. 600 more were told under the default, from 9100001, and one failed. In 9100415 a reverted majority had forked the log, and both sides had elected a leader for the same term, at different places.
The only survivor had lost its checkpoints. Its committed mark was then the checkpoint's, which lay in that term on both sides, and the frames beneath it were passed over as leftovers. So the archive's side was kept, and nothing was said.
The frames beneath a lost checkpoint now give their marks too, as far as their own leaders knew them to be committed. That costs a scan of such a disk.
`TestASurvivorWithoutItsCheckpointKnowsWhereItsTermsBegan` fails without it.
