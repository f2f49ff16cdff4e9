# H16: reads that waited for ever, in silence

**How it showed.** After a forced restart with two survivors of five, a following consumer got neither an entry nor an error. And a plain read with a
timeout of 5 s, moved to a replica that was behind and had no majority, still waited after 45 s.

**Causes.** The client believed "wrong cluster" only from most of its addresses, and three were dead. And a read's timeout ran only while it had no
replica, however useless the one that it had.

**Fixes.** A replica whose cluster carries on from the client's says `Superseded`. The client believes one such replica, but not a relay, once it has
tried every address and found no leader. Before that it might be the rehearsal of a restore. The user still sees "wrong cluster".
A read with an end times out if its replica has no leader and sends nothing, though it has credit. The error names that replica.

**Test.** `waiting_in_vain.txt` in internal/caller/testdata. Without the fixes its first and third stories never end.

**Cost.** A plain read no longer outlasts an outage that is longer than its timeout, which is what its documents say. `Hello` has a new refusal.

**Not examined.** A relay was once seen orphaned, when a sole voter was replaced 0.7 s after its restart. There is no reproducer.
