# adopter-2: an HTTP worker at an edge stops its share of a job

2027-01-09. **Open.** Found by an independent test that played an adopter's first week, on real processes.

**How it showed.** Each of its claims was saved, and answered with 504. So it held four of eight shards, and never learned which. After four leases 58 of 100 bookings were billed: 3 runs of 3.

**Cause,** from reading. `claimShards` in web/cursors.go saves the claim, and then asks for the cursors. An edge keeps no catalog, and refuses that as a passing failure.

**To try.** No fix has been built. Pass requests for the catalog through to the relay.

**Test.** `TestAWorkerAtAnEdgeLearnsWhichShardsItHolds`. It sends an edge the door's two requests.
