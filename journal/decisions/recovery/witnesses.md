# Clients and relays as witnesses

2027-01-05

## The problem

Three restarted replicas, one of them rolled back, resume without entries that nobody within reach knows of. But usually
somebody does know: the client that was told "saved", and is now calling on those very replicas. A relay's word already
counted, but only weakly, since a stolen relay key could say anything. It stopped only an unconfirmed election that had not yet been
won, and a lie imposed strict recovery on the cluster.

A claim that cannot be forged needs no such care. It can be [evidence](evidence-of-a-commit.md) like any other, and the relay's
separate rule can go.

## The proof

The replica that checks a proof lacks the frames, by definition. So it must check with something that it had before.

| option | why not |
| --- | --- |
| The frame's hash, or a chain of hashes | Only a holder of the frames could check it. |
| A signature, with the public key in the log | Relays could check it too. But Ed25519 takes tens of microseconds, on the replica's thread, for each commit and for each hostile ping. Not built. |
| An HMAC key in the log or the state | Relays have both. |
| A key for each replica | The issuer may be out of reach, so each would have to save all the others' keys. |
| **One HMAC key, passed on in pulses and saved in the manifest** | Chosen. A proof took 1.4 µs to make on a busy machine. |

The first leader makes the key, so an upgraded cluster needs no step by the operator. If two leaders each make one, the lower
prevails. One voter with the key is enough, so a disk that is rolled back to before the key does no harm.

A proof has the last 16 terms as well as the mark. With the mark alone, a proof from a lost history would look like one that is
merely ahead, and a cluster that must go on would wait for it.

## What it costs an append

A node makes at most one proof for each commit position. A proxy gets the leader's with its results, once for each bundle.
A client gets one ahead of a reply that is being sent anyway, so there is no extra packet. A session gets one at most every
200 µs times the number of sessions, which is 5,000 a second for the node. A fixed 80 ms was the first idea, but it leaves a lone
client without proof of its last 80 ms. A witness needs only *some* proof beyond the quorum's end, so with thousands of clients
the gaps do not matter. This was not measured on the benchmark.

## Numbers

Of seeds 1..30,000, the 4,014 plans that have a rollback and are not strict:

| | runs that lost entries, all excused |
| --- | ---: |
| before (`a2c9617`) | 29 |
| after (`c061ef6`), with clients that keep no proofs, like Kafka's and HTTP's | 29 |
| after, with every client a witness | 0 |

The first row leaves out seed 22979, whose loss the checker then misreported. Seeds have since been made to draw that rollback on
purpose. Of 68 such plans 5 lose entries. Three of those have no witnesses, and in two the clients are cut off until after the resumption.

## What an independent review found

- **A relay saved its proof once a second, and its frames at once.** I had judged that window small. In the story that matters, a
  power cut of the whole site, it lost entries in 29 of 30 seeds, where the old rule lost them in 1. Now the proof is saved ahead of the
  frames. That is a second sync in each flush, so a relay flushes at most every 8 ms. Keeping the old rule beside proofs was the other way.
- **A late witness could be served from the new history,** if its ping met a replica between leaders. I had let only a replica with a
  leader turn clients away. Now any replica with another history does. And the client compares each proof with its last, which needs no
  key and so works at a relay too.
- **The key was for ever,** so reading an old backup gave the power to stop all elections. `proof_key_generation` replaces the key and
  drops the evidence. I considered replacing it at each removal, or daily. The first does nothing for a stolen backup, and the second
  blinds replicas that have been down for a day, which are the ones that need a witness. Neither clears a lie that has been planted.
- **A stolen relay could silence a witness** with a false proof of a huge position. Replicas now say that a proof is false.

## What is left

Kafka and HTTP clients are no witnesses. A Go client keeps its proof only in memory, and shows it only when it has something to do.
One that reaches only a relay depends on that relay's own proof.
