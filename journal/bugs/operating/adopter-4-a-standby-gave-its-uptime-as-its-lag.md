# adopter-4, K5: a standby's lag understated what a disaster would lose

2027-01-09. Found by an independent test that played an adopter's first week. K5 was [known](../../decisions/reads/zones.md).

**How it showed.** A standby that restarted out of the main region's reach lacked entries that were 32 s old, and reported 2.1 s. One that had joined by a snapshot did not count its gap.

**Cause.** The lag counted from the run's start until the relay first caught up, and looked only at the log's end.

**Fix.** The lag is unknown until then, and while the relay lacks anything that the archive cannot give. The metric is then `+Inf`, so its alert fires. A source without a leader no longer makes a relay level, since
it may have just started too. The finding proposed the last frame's date, but that compares two regions' clocks, and a bound must not rest on those.

**Test.** `TestARelayThatStartsAloneDoesNotKnowItsLag`. The gap has none of its own: it is the condition by which a replica is admitted.

**Cost.** One field in the status.
