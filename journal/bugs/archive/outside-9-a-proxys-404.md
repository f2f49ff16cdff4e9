# outside-9: a proxy's 404 was reported as damage

2027-01-09. Found by an independent test of assumptions about other systems.

**How it showed.** A gateway answered everything with its own 404 for 25 s. Replicas logged `archive.damaged`, and advised putting sound objects back from a backup.

**Cause.** minio-go makes any 404 into `NoSuchKey`.

**Fix** (`server/archive/answers.go`). A 404 means absence only if it comes with S3's `Error` document. Anything else is an outage.
The finding proposed to ask for the marker after each miss. That leaves a gap between the two requests, and would not have covered rescues or the anchors' copies, which the transport does.

**Test.** `TestAProxysOwnAnswerDoesNotPassForAbsence`. **Cost.** A store that sent no body with a GET's 404 could not be used. None is known.
