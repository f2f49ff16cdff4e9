# Most of the black-box check, on six cores

2027-01-09. 140 of the 157 rounds ran on 0290201e, five or six at a time and nearly all at `--load 0.1`. That is a third of the cores that they want, and nodes took up to 4 s to start.
The 14 `-collected` rounds and three `-default` twins were left out. Seven were not staged: five probably for too little load or processor, and both of `shipments` for passing ten minutes.

| what broke | where | what it was |
| --- | --- | --- |
| P29 | `edges` | [A bug, fixed](../bugs/reads/an-edge-that-was-not-found.md). |
| P84 | `long` | `sim --trace` printed a ticket's address. Addresses are now left out (`TestEqualMessagesAreDescribedAlike`). |
| P189 | `couriers` | The check compared indexes in the order of callbacks, which nothing promises. It now uses the order of submission, and held. The record cannot show that the first run would have. |
| P66 | `renewals` | The check wrote under a deadline of its own that had passed, to judge by the times. It now sets one. |
| P1 | `machine` | N1, as the round intends. |
| P5, P24, P38 | 14 rounds | Pauses of up to 8.6 s. Those that were looked into had slow starts, slow elections or a stalled recorder. |

Fifteen rounds, mostly those that had broken, then ran three at a time at `--load 0.3`, on seed 527169. Twelve held, the first seven in a row. **So ten in a row was not reached.**
P5 broke in `gateways` (7.7 s), `power` (10.3 s) and `edges` (5.01 s). In the first two, nodes took 2.7 and 4.3 s to start. `gateways` held on that seed with three cores to itself. The others were not run again.

## A restarted edge could be as stale as its relay

That run of `edges` also broke P6. An edge started while it and the relays were cut off. Once healed it turned to a relay that had yet to catch up, and 0.06 s later ended a plain HTTP read 172 entries short of what had been confirmed before its start.
It is [fixed](../bugs/reads/edges-1-as-stale-as-its-relay.md).
