# librdkafka's admin client stayed at a deposed leader

**Current.** A node that cannot reach a leader hangs up once it has refused a change of a topic, and the client then finds the new controller.

2027-01-10. Found by an independent stress test.

**How it showed.** The leader lost its peers, but not its clients. Every CreateTopics failed for 60 s, and in one run for 291 s. With the leader killed instead, the client went on after 0.6 s.

**Cause.** The door answered `NOT_CONTROLLER`. The other libraries then ask who the controller is, but librdkafka does so only every five minutes, or when it loses a connection.

**Fix.** The door still gives that answer, which says that nothing was done, and then hangs up. A hang-up alone would turn a clear refusal into an unknown outcome. A leader that is only busy keeps its clients.

**Test.** `TestAnAdminClientIsSentAwayFromANodeWithNoLeader`. **Cost.** A new connection for each such refusal.
