# Clients wait at the next leader's door

2027-01-08

## The problem

Once [backlogs drained](../writes/queueing-delay.md), failovers at Harrowgate's load still missed their targets, though the logs showed elections of 3 to 11 ms. The rest was 2,000 clients finding the new leader on a machine with no time to spare.
Each dialled one to three followers, sent its backlog through one, dialled the leader and sent much of it again. And when a frozen leader woke, the cluster paused a second time.

## What was built

- **The next voter by ID stands first,** by 18 ms, and a handover prefers it. The longest wait before a pre-vote is unchanged, and so is every wait for a better log.
- **A writer that stays busy keeps an idle connection to that voter,** dialled at a random time 1.5 to 4 s into a leader's term. [An earlier entry](handover-warning.md) dismissed this, since it helps only if that voter wins. The first rule sees to that, and neither needs a message.
- **It gives a silent leader 400 ms longer** before it searches, since the standby will bring the news. That is the price when only this client has lost the leader.
- **After an outage it sends 1 KiB until something is saved,** and goes straight to the new leader.
- **A leader that comes back refers writes to its successor for 150 ms.** It had been forwarding all that 2,000 clients left in its sockets.

## Measured

Harrowgate's whole load on 24 cores of a shared Xeon and a RAM disk. Each row is one run. Cells are the worst producer's pause, in ms.

| | handover | killed | frozen | p99 as that one wakes |
| --- | --- | --- | --- | --- |
| `b4814edc`, which goes straight to the new leader | 84 | 202 | 759 | 260 |
| the standby, the head start and the referral | 45 | 176 | 678 | 54 |
| and no search while it has a standby, 1 KiB at first, and gathering | | 90 | 722 | 41 |

In the last freeze another voter won, so the clients had to dial. A trace of the clients showed what the second row lacked: on losing the leader they went to the standby, and at once dialled others too, to spread themselves.

On a 32-core EPYC, deep-pipelines.toml met every target: 38, 72, 600 and, cut off, 647 ms. failover.toml [met none there](../writes/queueing-delay.md#measured). harrowgate.toml had a p99 of 30 ms, and 28 with neither standbys nor gathering, in one run each.

Of a kill's pause, 50 ms passes while the kernel closes the dead process's 2,000 sockets. The peers' port seems to be closed last, and only its refusal tells the followers.

## Cost

One more connection for each busy writer, all on one follower, and a ping on it every 2.5 s. Kafka's clients gain nothing, since they stay with their node.
