# kafka-9: a group's name may be shorter than stated

2027-01-09. Fixed. Found by an independent test of the Kafka door, on real processes.

**How it showed.** The manual allows 300 bytes. A name of 256 got `INVALID_GROUP_ID`.

**Cause.** The door checks it as it does a stream's name, against `MaxNameBytes`.

**Fix.** Groups have a limit of their own, `MaxGroupNameBytes`, which the coordinator, the KIP-848 heartbeat and the planner all use. No format bounds the name, so it costs nothing.

**Test.** `TestAGroupsNameMayHaveTheStatedLength` fails without the fix.
