# cleaning-10: an edge denied the erasure that it had just taken

2027-01-09

**Found by** an independent test of cleaning and erasure.

**How it showed.** `POST /v1/erase` at an edge gave the number 1. `GET /v1/erasures/1` there gave 400, "the log has had 0".

**Cause.** The answer came from the counts in the node's own state. An edge keeps no log, so they are zero, and a zero stood in for "not known".

**Fix.** A node with no log answers 503, and says whom to ask. To pass the question to its source would give "erased" for the wrong node, since that answer also speaks for the one that is asked.

**Test.** `TestAnEdgeDeniesNoErasure`, in test.
