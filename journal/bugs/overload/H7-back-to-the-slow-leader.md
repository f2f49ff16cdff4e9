# H7: clients went back to the leader that had been replaced for its slow link

**How it showed.** In the round `slow` on a very crowded machine, 14 appends waited 3.0 to 3.2 s, although the leader was replaced after 1.6 s. On three cores it is replaced after about 1 s,
and the last appends are saved up to 1.1 s after that. The state of each client that waited over 1.6 s was traced through 15 such faults. None was held by a proxy's longer waits, which end with a change of leader.

**Cause.** Just after the election the proxies still reported their waits for the old leader, of nearly 0.9 s. The old leader reported 0.25 s. So a client left a sound proxy for it, and stalled there for 0.6 s.

**Fix.** For a second after a change of leader, a client whose node has found the new one does not move to the old one, if a ping of that takes 50 ms longer (`caller/deposed.go`).

**Test.** The script `deposed_leader` in internal/core/caller, which fails without the fix.

**Cost.** None was seen. The simulator's seeds 1 to 40 run as they did.

**What is left.**

- That was 2 of the 10 clients traced. The others were writing to the old leader itself. They heard of its fall only over its slow link, up to 0.6 s late, and then had to dial another node. With the second that it takes to
  depose a leader that makes about 2 s, and crowding lengthens each step.
- The simulator shows another way. A leader that goes on replicating over half as much as before passes for overloaded, and is kept. In 3 of 12 seeds some appends then took over 2.5 s, and six seconds on none took 3 s
  (`TestALinkThatCarriesMostOfTheLoadHoldsUpNoAppend`). No cure was tried.
