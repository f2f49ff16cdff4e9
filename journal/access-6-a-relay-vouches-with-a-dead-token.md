# access-6: a relay vouches with a token whose key was withdrawn

2027-01-09. **Open.** Found by an independent test of security, on real processes.

**How it showed.** The issuer replaced its key, and the replicas restarted. They took the user's new token, but its appends at a gateway got 503 for all 30 s that were watched: 3 runs of 3.

**Cause,** from reading. `noteToken` keeps the token that expires last, even if that no longer verifies.

**To try.** No fix has been built. Keep the latest that was checked, or drop a kept one when the keys change.

**Test.** `TestARelayVouchesWithNoTokenWhoseKeyWasWithdrawn`.
