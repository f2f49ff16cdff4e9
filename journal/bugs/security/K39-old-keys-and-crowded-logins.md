# K39: a provider's old keys, and logins in a flood

2027-01-09. Found by reading the manual.

## Withdrawn keys held while the provider was down: fixed

**Cause.** A failed fetch kept the last keys for ever. So a node that could not reach the provider accepted a stolen key's tokens long after its withdrawal.

**Fix.** They last an hour from the last good fetch. A login by token is then put off, and not called wrong, until a fetch succeeds. `TestKeysThatCannotBeConfirmedLastAnHour`.

**Cost.** After that hour, tokens that last longer cannot open new connections. Passwords are not affected.

## Strangers crowd out logins from their own address: open

Behind a balancer every client has one address. Until its password or token has been checked, a connection can show nothing that a stranger cannot: the same address, handshake and user's name.
So any rule treats it as it treats some stranger, and with more strangers than places it loses its place as often as they do. To rank by progress through the handshake only changes what they must send.
The cures are a proof in the first packet, which stock clients do not send, or the balancer's own limit for each source.
`TestALoginHasAPlaceInAFloodFromItsOwnAddress` shows it. Silent strangers, and those from other addresses, [take no honest place](S1-silent-strangers.md).

## An assignor sees all subscriptions

That is Kafka's classic protocol, in which one member deals out the partitions.

## 2027-01-10: the example balancer limits each source

`deploy/haproxy.cfg` had no such limit. To bound a source's open connections would also bound a host's honest, lasting ones. A stranger lasts at most 10 s, so each front bounds the rate instead: 400 in 10 s.
HAProxy's sliding count can let about twice that through, which is still under a door's 1,024 places. A rejected connection is not counted, or a crowd of clients that retry would keep itself out.
Several sources together can still fill the places. `TestClientsOfOneSourceCannotFloodTheBalancer` runs the file.
