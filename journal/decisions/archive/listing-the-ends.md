# A rescue lists only the ends of a long archive

2027-01-08.

**The problem.** `restore` and `force-restart` listed every object while the log was down. An independent review measured 3,001 requests and 610 MiB for 3 million, and computed hours and 27 GB for a year.

**Chosen.** The listing is paged. Once a page lies wholly in one cluster's folder, a galloping search of names finds that folder's end, and the listing goes on from 32,768 segments before it.
`TestListingAnArchiveOfAnyAgeTakesFewRequests` holds that to 200 requests and 164,000 names at up to four billion segments, which is 20 s at 100 ms by arithmetic. An archive of under about 45,000 segments is listed whole, as before.

A head object that names the end would save the search's 30 requests. But several replicas would overwrite it, old archives lack it, and it could be wrong where a listing cannot.

**What it costs.** A hole among the older segments is no longer reported before the log is back. `--read-archive` and the new cluster's scrubber find it. A forced restart does not put such a segment back
either: the survivor does, before it drops its copy. On a directory each request reads the whole folder, so memory is bounded there and time is not.

**The full checks.** `--read-archive` reads 32 segments at once, and goes through one closely only if that fails. By arithmetic that is 800 MB/s at 100 ms, against 27.
`verify` hashes four stretches at once. Both print where a later run may go on from. Neither gain was measured.
