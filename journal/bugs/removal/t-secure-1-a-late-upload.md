# t-secure-1: a late upload brought erased bytes back

2027-01-09. Found by an independent test of a secured cluster, on real processes.

**How it showed.** S3 took 12 s to finish a PUT, whose sender was killed and restarted. The erasure ended first. The segment then appeared, and stayed.

**Cause.** An upload looks at the purge's fence after it has written, and takes itself back. A dead sender does not, and its next run said "wiped" at once. Nothing listed the folder again.

**Fix.** With S3, a replica reports no wipe until 15 s after its start, which is the limit of a silent call. S3 promises no bound, and a sender may also time out, or be removed.
So once any erasure has ended, the leader repeats its last purge after 5 s, and at pauses that double up to ten minutes. That takes late states too, and raises the fence again if a late write has lowered it (by reading; no test shows those two).

| other options, none built | why not |
| --- | --- |
| tombstones, and conditional PUTs | Not every store has them, a mend must overwrite, and signatures' names cannot be computed. |
| only the repeats | The command would return before an ordinary slow upload had landed. |

**Test.** `TestALateUploadBringsNoErasedBytesBack` has one upload within the limit, and one beyond it.

**Cost.** An erasure can wait 15 s after a restart. A log that has ever erased makes a few more calls to its archive every ten minutes.

**What is left.** An upload that outlasts the limit, or whose dead sender is removed within it, can land after the erasure has ended. It stays until the next repeat.

## 2027-01-10: an upload needs a claim

| option | verdict |
| --- | --- |
| Upload with `If-None-Match`, and have a purge leave empty objects for a day | An independent review's proposal. Retention's purges would need it too, which at the brief's load is 200,000 more objects for every purge to list past. It also only moves the limit. |
| Upload in parts, and have a purge abort those uploads | It takes two more permissions, and as far as I know not every store lists such uploads by a prefix. |
| **Upload only over an object, by `If-Match`** | Chosen. The others were not built. |

If there is no object, the sender first makes an empty one, its claim. It then looks at the fence, and only then sends the entries. A purge raises the fence and then lists.
So either the sender sees the fence, or the purge sees the claim and removes it, after which the store refuses the upload however late it is. A directory's partial file was such a claim already, and only lacked the look at the fence.

A claim is empty because every reader already takes an empty segment for an absent one. Listings leave claims out.

**Cost.** Three more small requests, one after another, for each segment or state that is written. That was counted, and not timed.

**What is left.** A store that ignores or refuses `If-Match` gets plain uploads, and relies on the wait and the repeats above, which stay. All claims have one ETag, so an upload can still land if a second
claim of its name is itself held up until after the erasure, and lands first. The repeats remove that too, and its old version if the replica that ended the erasure still leads.

I expected every store that takes `If-Match` to refuse it for an absent object. MinIO 2025.01.20.14.49.07 stored the late upload, with and without versioning, so there the fault remains as it was.
SeaweedFS takes claimed uploads, but was not asked for a late one. Amazon's S3 was not tried.

**Tests.** `claims_test.go` holds a real request back. The simulator's archive keeps each upload whose sender died or saw it fail, and an erasure's end has those searched that could still land.
`TestAnUploadThatLandsAfterAnErasureHasEndedBringsNothingBack` does the same, and is no longer marked.
