# kafka-9: a group's name may be shorter than stated

2027-01-09. **Open.** Found by an independent test of the Kafka door, on real processes.

**How it showed.** The manual allows 300 bytes. A name of 256 got `INVALID_GROUP_ID`.

**Cause,** from reading. The door checks it as it does a stream's name, against `MaxNameBytes`.

**To try.** No fix has been built. Give groups one limit, in the code and the manual.

**Test.** `TestAGroupsNameMayHaveTheStatedLength`.
