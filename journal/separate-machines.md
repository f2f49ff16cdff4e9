# Harrowgate on separate machines, with bundles

2027-01-08

## The questions

On one machine every link is loopback, so no run there can say these things.

1. Do the leader's and the followers' links carry Harrowgate, and with how few relays? Is the wait within 1.5 times that of the floor, a program that moves the same bytes with no protocol?
2. What is the highest rate of 1 KB appends, and what stops it?
3. What does Apache Kafka do on the same machines?

The smallest set that answers them: five 8-core replicas, up to eight relays or gateways, and enough load machines to take in 1.3 GB/s.

A first set showed full links at the followers. A second is to say whether more relays, or edges, carry the whole load.
