# Listeners, and certificates as logins

## The problem

A node had one address for each door, so it could not serve pods and outside clients under different names. A client with a certificate and no password was disconnected. Both stopped a Kafka shop's trial on Kubernetes.

## How a node knows the others' addresses

| option | for | against |
| --- | --- | --- |
| In the log's membership, as Kafka's brokers register theirs. | One node's file describes only itself. | New tags for the membership, its request and the relays' census. No listener until an upgrade is finalized. A change of address needs a quorum. |
| Nodes tell each other in their statuses. | No stored format. | A node that has just started cannot name a peer that is down, and a relay hears few peers. |
| **Each file has every node's, by a pattern with `{id}`.** | No format, and nothing in the core. One block for all files, which covers later members. | Without a pattern, a new member must be added to every file. Nothing notices files that differ. |

The session replaces the addresses in the five replies that have any, as it already censors catalogs. So Kafka's Metadata, FindCoordinator, DescribeCluster and the hints in refusals all follow, without a change to the broker.
A client at a node's own port pays one test for nil for each batch of replies. HTTP changes only `/v1/status`, because the live page calls the other nodes at their own addresses.

A door's ports are joined into one listener. Two Kafka doors would have had two coordinators, and two HTTP doors would have doubled each user's share.

## Certificates

They are taken only at a listener that is set for them. At the node's own ports a browser would prompt for one, and the watchdog, which ends TLS itself when it forwards, could not pass such a login on.
So a listener's watchdog only resets such connections. It forwards the others to the same listener of another replica, since that one's own port would tell the client addresses that it cannot reach.

A certificate is judged after the handshake, so that the native and HTTP doors can say what is wrong with it, and `/healthz` needs none. Kafka has no message for that, so there a wrong one also fails the handshake, which its clients take as final.
A node whose users may be out of date sends no such alert. Every HTTP request is a login, so a chain that has passed is remembered until it expires or the authority's file changes.

The name is looked up as a token's is. One table of subjects then serves both, and no change to the log's users was needed.

A relay proves each login to the leader with a secret that the client showed it. A certificate is public, so it proves nothing, and a relay that was believed could write as any user. So relays take none.
