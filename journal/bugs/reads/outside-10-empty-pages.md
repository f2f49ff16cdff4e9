# outside-10: a listing that advanced was given up as silent

2027-01-09. Found by an independent test of assumptions about other systems.

**How it showed.** Over 40 prompt and empty pages, as a run of delete markers gives, `restore` ended with "nothing moved for 15s".

**Cause.** Only names counted as progress, and minio-go tells of nothing else.

**Fix** (`server/archive/answers.go`). The transport counts each page whose token is new. To count every response, as was proposed, would let a store that repeats one token hold a job for ever.

**Test.** `TestEmptyPagesAreProgressOnlyWhileTheyAdvance`. **Cost.** None.
