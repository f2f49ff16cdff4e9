# stress-3: one failed accept closes the HTTP door for good

2027-01-09. Found by an independent test of limits and overload, on real processes.

**How it showed.** After one injected ENOBUFS from `accept4`, the HTTP port refused connections while the replica ran on: 2 runs of 2. ENOMEM did the same, and EMFILE did not.

**Cause,** from reading. `web.Serve` drops the result of net/http's `Serve`, which returns at any error that it does not take for temporary. The other doors try again after every error.

**Fix.** The other doors' loop became a listener, `socket.Persistent`, which every door uses.

**Test.** `TestTheDoorOutlastsAFailedAccept`.
