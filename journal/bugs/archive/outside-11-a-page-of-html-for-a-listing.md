# outside-11: a proxy's page passed for an empty listing

2027-01-09. Found by an independent test of assumptions about other systems.

**How it showed.** A proxy answered one listing with 200 and HTML. The purge found nothing to remove, and `erase` reported success with the bytes still in the bucket.

**Cause.** minio-go does not look at the root of the XML.

**Fix** (`server/archive/answers.go`). The transport requires a whole `ListBucketResult`. That covers every listing: a rescue's, and `found`'s check that the archive is unused.

**Test.** `TestAProxysOwnAnswerDoesNotPassForAbsence`. **Cost.** Each page is parsed twice.
