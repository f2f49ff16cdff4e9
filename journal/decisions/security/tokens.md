# Bearer tokens

2027-01-08

**The problem.** OAUTHBEARER got "Unsupported SASL mechanism", so a shop whose services have identities at a provider had to hand out passwords.

**The library.** go-oidc was the first choice. Its source shows that it fetches the provider's keys again for every token that fails, so strangers set the rate, and that it has no timer to drop a key which the provider
has withdrawn. It is a layer over go-jose, which checks signatures and claims here. The fetching is ours: every five minutes, and at most once a second for unknown keys.

**A token only names a user.** Rights from its claims would need no `user add`, but nothing could then end a token early, and floors and quotas need to know who the users are.

**Expiry.** The session ends, and the client connects again. Kafka's re-authentication on an open connection (KIP-368) would spare that, but needs a login in the middle of a conversation.
Tests show franz-go and the Go client going on over tokens of three seconds. That was too kind a test: see [the end of a login](the-end-of-a-login.md), which replaces this. An HTTP connection outlives its first token, since the next request may bring another.

**Relays.** A relay shows a replica the user's latest token, as it shows a SCRAM client key, and the replica checks it again. It never waits for the provider, since other users' writes are behind.

**A provider that is down** gives "busy" for an unknown key, and not "wrong", on which clients give up.
