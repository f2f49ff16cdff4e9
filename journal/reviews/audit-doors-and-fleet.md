# Auditing three doors, and 200 clusters, with one checker

2027-01-04

## The problem

The first audit spoke only the native protocol to one cluster. The second had to cover the HTTP and Kafka doors, TLS,
relays and 100 machines, and leave the earlier rounds' workload as it was.

## The doors

HTTP has every feature of the native door, so the same actors run over either, behind one small interface. Kafka's door
tells only one of an entry's two numbers. A checker of its own for Kafka would have been simple, but could not have seen
a Kafka read miss what a native client had saved. So the missing number is filled in from the log that the other readers
saw, and then the same rules apply. New actors take the numbers after the old ones, which keeps the old ones' choices.

An ordinary Kafka producer hides its tries, so some records go in bare requests, whose error codes can be held to
"refused". The ordinary producers found the duplicate that followed a clock jump, which the simulator had excused.

Wrong guess: that shorter timeouts would bring franz-go within 5 s of a silent leader. It failed 1 run in 5 with 1 s,
and 6 in 8 with 500 ms. Its question of who leads can queue at the silent broker, behind its produce requests. A dialer
that shuns that broker passed 13 runs of 13, with pauses under 2 s. Shunning for 2 s also kept it from a replica that had
only been waiting for an election (4.7 s in one round), so it is 500 ms.

## The fleet

A coordinator that starts replicas and gathers histories would be the first thing to fail at 1,000 machines. Instead every
machine derives the layout from the list of hosts, and each cluster is recorded and checked on one machine. Only the list
of faults is shared.

Ten idle replicas took 25 to 45% of a 1-core VM, counting the tunnel that carries its traffic. With all of the usual
clients, slowed down, they took 90%. So a fleet's cluster gets one client of each kind.
