# adopter-9: after a disaster, `status` showed one of two standbys

2027-01-09. Fixed. Seen once by an independent test that played an adopter's first week, and repeated at the first try.

**How it showed.** Every node was killed, and two relays were started again. With both in `--addr`, `status` listed whichever answered first. The operator is told to choose the one with the most entries, so the better one could be missed.

**Cause.** `Client.Status` asks one address, and then the nodes which that one names. Relays at the top of the tree learn of each other from the replicas.

**Fix.** With no leader, the command also asks each address in `--addr` that is not listed, for a second. A silent one is still left out, since it has no ID.
To have `Client.Status` do it would need the pure caller to address a node whose ID it does not know. So a Go program must ask each standby by a client of its own, and the method's comment says so.

**Test.** `TestStatusShowsEveryNamedStandbyAfterADisaster` fails without the fix. **Cost.** Up to a second more, with no leader.

## status-1: the same in Go

Reading the documents against the promises found that `Client.Status` says that it asks every relay, and still left one out. The guess above was wrong: the pure caller need not change,
since the client can make a short-lived client for each such address, as the command did. That code has moved into `client/status.go`, so `give-up`, `erase` and the other commands now see those relays too.

**Test.** `TestStatusListsEveryNamedStandbyAfterADisaster` in `client`. **Cost.** With no leader, any call of `Status` can take a second more, if an address in `Addrs` is unlisted and silent.
