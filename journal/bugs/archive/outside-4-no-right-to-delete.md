# outside-4: with the documented S3 rights an erasure never ended

2027-01-09. Found by an independent test of assumptions about other systems.

**How it showed.** After two minutes `erase` still waited "for any archive to be purged", and `status` showed no trouble.

**Cause.** The documents and the error asked for `s3:DeleteObject` only with the archive's retention, though collections purge too. A purge that failed was only logged.

**Fix.** Both always ask for it. A failed purge is the leader's stall, so `status` and the metric show it, and `erase` prints it.

**Test.** `TestAPurgeThatIsRefusedShowsInTheStatus`. **Cost.** None.
