# access-6: a relay vouches with a token whose key was withdrawn

2027-01-09. Found by an independent test of security, on real processes.

**How it showed.** The issuer replaced its key, and the replicas restarted. They took the user's new token, but its appends at a gateway got 503 for all 30 s that were watched: 3 runs of 3.

**Cause,** from reading. `noteToken` keeps the token that expires last, even if that no longer verifies.

**Fix.** A login replaces the kept token if that no longer verifies by the relay's present keys. Keeping simply the latest was not chosen: a client with a short token would then cut off another of the same user when it expired.

**Cost.** A second check of a signature, at a relay, for a login whose token is not the kept one and expires no later. If an issuer publishes both keys for a while, the relay learns of the withdrawal at its next fetch, within five minutes, and changes tokens at the next login after that.

**Test.** `TestARelayVouchesWithNoTokenWhoseKeyWasWithdrawn`.
