# H7: a client kept to two broken proxies after an outage

2027-01-05

**How it showed.** Earlier sweeps failed on steadiness now and then, with a client that stayed on a proxy whose clock ran at a
tenth of its speed. A plan aimed at that saved nothing for over 3 s in 34 of 300 seeds, beside a sound majority.

**Cause.** A client does not search while its node says that it is saving writes, since that looks like overload. It only compares
its node with others, and leaves out for 5 s any whose connection has failed. After an outage those can be all the sound ones.
A slow clock keeps a node saying so for 2 s, and keeps the latency that it reports low. So the client went to and fro between two.

**Fix.** A client whose writes are queued dials each failed node again, once a second at most (`revisitFailed`).

**Test.** The scenario `two-proxies-with-slow-clocks`: 34 of 300 seeds failed before, among them 2 and 4, and none after.

**Cost.** While a node is down and the rest are overloaded, each waiting client dials it once a second.
