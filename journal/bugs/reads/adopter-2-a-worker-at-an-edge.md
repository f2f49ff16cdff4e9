# adopter-2: an HTTP worker at an edge stops its share of a job

2027-01-09. Found by an independent test that played an adopter's first week, on real processes.

**How it showed.** Each of its claims was saved, and answered with 504. So it held four of eight shards, and never learned which. After four leases 58 of 100 bookings were billed: 3 runs of 3.

**Cause,** from reading. `claimShards` in web/cursors.go saves the claim, and then asks for the cursors. An edge keeps no catalog, and refuses that as a passing failure.

**Fix.** An edge passes a request that only names cursors through its tunnel, as it does one for the end. That also cures reads from a cursor. The edge's own session judges the user's right to each name.

**What failed.** The first draft passed every request for the catalog. But neither the user nor the prefixes that it may see cross the tunnel, so transactions would have been looked up as the edge's, and listings would have walked others' streams.
Edges still refuse listings, as the manual says.

**Cost.** A tunnel carries two more kinds of message, of at most 64 cursors each.

**Test.** `TestAWorkerAtAnEdgeLearnsWhichShardsItHolds`. It sends an edge the door's two requests. `TestAnHTTPWorkerWorksAtAnEdge` has real processes.
