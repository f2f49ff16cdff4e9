# K42: a storm of TLS dials sustained itself

**Found by** a benchmark of failovers with TLS, 5,000 clients and five replicas on four cores ([fewer-threads.md](../../measurements/fewer-threads.md#handshakes-on-starved-cores)). Producers paused for 5 to 16 s.

**Cause.** Each dial and each hang-up was counted by its caller. The four cores finished about 800 handshakes a second. Clients asked for up to 2,500, and gave up as many as 2,300 a second before any answer.
Most of those never reached the kernel: they were still in the process's own line of handshakes. The client could not tell that wait from a silent node. After 0.3 s it dialled another, after 2 s it
marked the first as failed, and a second later it called on the failed one again. The line served the newest first, so a writer with no connection had no better chance than a reader that was only comparing nodes.

**Fix.** A client waits *before* it dials (`caller/handshakes.go`). Nothing times out there and no node is blamed, and when its turn comes it dials the node that it wants by then.
One that no node answers may join a line of 64, one whose nodes have no leader a line of 8, and any other only an empty one. After about 3 s of that it counts as the second kind, since it may need one particular node.

Producers' longest pause after a kill, a freeze and a cut, in seconds. Each is one run.

| appends a second | before | now |
| --- | --- | --- |
| 3,000 | 3.8; 5.1; 12.5, and appends were 14 s late at the end | 0.7; 1.9; 2.3 |

With the fix no dial was given up unanswered in any number worth printing (150 in 5 s).

**It is still open.** Later runs, on the same cores of a machine that had become busier, were often overloaded before any fault:

| build | producers' pauses | consumers' |
| --- | --- | --- |
| the fix, where 3 s of waiting made a client count as the first kind | 0.4; 3.6; 7.9 | |
| the fix as it is, twice | 4.5; 6.3; no leader to cut off, and 7.8; 11.4; 11.8 | up to 30 |
| one cut alone: the very binary that had 2.3 above, which promoted nobody | 8.5 | 17 |
| one cut alone: the fix as it is | 5.1 | 15 |
| one cut alone: before | 10.3 | 8.5 |

So the machine varied by as much as the gain, and the first table overstates it. On saturated cores readers may now wait longer, since lost writers go first. These single runs do not settle that: compare again on idle cores.

**Tests.** `TestDialsWaitForOthersHandshakesByTheirNeed`, and on real processes `TestAFaultSetsOffNoStormOfHandshakes`, which is marked, under `make outages`.

**Cost.** While a process's handshakes queue, its connected clients move or compare nodes up to 4 s later. A client without TLS, or alone in its process, has no such line.

**A wrong guess.** That nodes were so late that clients hung up on established connections. Those hang-ups were a tenth of all, and about as many as the clients of the silent node.

**Not done.** Thousands of separate processes would queue in a node's line instead, where they cannot see it. A node's part of a handshake is a third of a client's, and that was not staged.
Clients on a busy machine still dial about 700 times a second to compare nodes, within the ration of `visitAtLeisure`.

## At the full load

2027-01-10. `workloads/storm.toml` is Harrowgate with TLS. It twice breaks every client's connections, and then kills all five replicas. The target was 3 s for writers and 5 for readers.
These are two runs on 32 cores with 2 ms syncs, before the changes below. The host withheld 0.3 and 0.5 cores, both audits passed, and neither had an election without a fault. The floor was not taken.

| | writers' longest pause at each fault, s | readers' | append p99 of the whole run, s |
| --- | --- | --- | --- |
| first | 2.5; 1.9; 1.4 | 1.3; 1.7; 2.0 | 33 |
| second | 1.1; 1.4; 1.3 | 1.3; 1.1; 1.9 | 7.2 |

So everybody is back in time, but **the backlog of that pause hardly drains**: the replicas and the generator took 29 of the 32 cores. How much of that is TLS with no storm was not measured.

On three cores with 500 clients, handshakes were a quarter of the generator's time. Of theirs, about half went to the hybrid key exchange and a third to certificates.

| change | why, and what is known of its gain |
| --- | --- |
| The Go client resumes a session at each address | It spares the certificates' third, by that profile, and the node's signature. |
| HTTP's handshakes have a line | They had no bound at all. It is a line of its own, or a storm at Kafka's door would fail a balancer's probes, and that would break more connections. |
| Writers dial before readers ([a patch](K42-writers-first.patch)) | It should shorten the pause that makes the backlog. It was not timed, so it is left out. |
| X25519 alone | Not built. It would give up the protection against a later quantum computer. |
| One handshake at a time on small machines | Not built. A lone worker would wait its turn in a full run queue for each. |

Neither of the first two was timed at the full load. Logins were bounded already: a password is hashed once, on an eighth of the cores. The peers' port has no line, so that a flood cannot keep a replica out.
K42 on saturated cores, K65 and S6 were not run again, and keep their marks.
