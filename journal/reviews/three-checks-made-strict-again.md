# Three checks that had been eased

**Current.** Each is strict again, and catches planted bugs that its eased form passed or could not see.

2027-01-10. An independent review. Processor times were taken at a load average of 100 to 300, and are longer than on a quiet machine.

## The first groups (b-regress-2)

78566ad4 let `TestTheFirstGroupsTakeOffsetsWhereKafkaJSWasToldToSendThem` excuse a move if the door had waited 0.8 s, or there was a third deal. A starved machine causes both, and so does a slow or fickle dealer.
On real processes the two cannot be told apart, so taking the excuses out would bring back a failure by chance.

`TestTheFirstGroupsStayWhereTheirClientsWereSent` tells the same story in virtual time, with three real replicas, their coordinators and a door. It excuses nothing.
No group may move in seven seconds, the door must answer within its patience, and there must be exactly two deals. It runs at three distances, with and without a replica that starts late, in 3 s.
The test on real processes stays, for the wiring. Its mark only reports the two excused cases.

| planted bug | of six cases, those that fail |
| --- | --- |
| The door does not ask for the first deal | 6 |
| The door waits for 20 ms | 4 |
| The first deal leaves out a late starter | 3 |
| The first deal leaves out a sound replica, and a third deal follows | 6 |
| A coordinator turns a client away before it has seen the first deal | 2 |
| The dealer is up to 1.8 s late | 6 |

**A wrong guess** was that asking for no move would be enough. The late dealer passed, since a shard that is in use moves last. That is why the door's wait is checked too.

## An election after a stall

73a97521 excused any election within 2 s of stalls of the leader's disk that added up to 700 ms. Now the stall must also be the cause. Since the cluster settled, the leader must have handed over for its disk,
or one of the rescued majority must have judged it unhealthy. Every quorum has one of those, so no rightful election lacks both.

The simulator asks the replica for that opinion. The peer statuses carry it too, but a voter can distrust its leader and grant a pre-vote between two of them, and a check that read only those would fail by chance.

| run | the old rule fails | the new rule fails |
| --- | --- | --- |
| `stalled-leader-quits`, in its scenario: the leader gives up its term unjudged | 0 of 20 | 19 of 20 |
| No bug, the leader's disk slowed by 100 or 300 ms, with three and five replicas | 0 of 120 | 0 of 120 |
| The same with 40 or 900 ms | 33 of 120 | the same 33 |
| No bug and no fault, two minutes of syncs of 8 ms, which is the most that plans draw | 0 of 24 | 0 of 24 |
| The same with 25 ms | 3 of 24 | the same 3 |

So in 288 runs with about 300 elections the new rule refused none that the old one allowed. The failures that both have are in settings which no drawn plan has under this check, and were not traced.

**Tried, and left out:** to excuse nothing if the whole majority's disks stalled. Both bugs that were planted for it were caught by the old rule too.

**Still so:** the simulator times whole flushes. A bug that made only the leader's flushes slow would excuse the election that it caused, though `TestSeedsSeldomNeedAnyLeeway` fails if that is common.

## The exhaustive search

14265623 took the committed tip out of votes, and proofs out of messages. Votes now carry the tip in every search. With `Bounds.Proofs` a leader also offers each of its proofs, and states differ by the proof that a replica holds.

| elections, entries, power losses, rollbacks | products before | with the tip in votes | with proofs too |
| --- | --- | --- | --- |
| 1, 1, 0, 0 | | 491, in 2 s | 1,737, in 6 s |
| 0, 1, 1, 0 | | 215, in 4 s | 1,202, in 7 s |
| 2, 0, 0, 0 | | 3,539, in 9 s | 13,136, in 31 s |
| 1, 0, 0, 1 | 2,818, in 13 s | 3,666, in 21 s | 39,884, in 200 s |
| 2, 1, 0, 0 | | 58,306, in 110 s | not finished in 8 minutes |
| 1, 1, 1, 0 | 34,664, in 181 s | 50,586, in 349 s | not finished in 8 minutes |
| 1, 1, 0, 1 | 28,031, in 187 s | 41,505, in 353 s | not finished in 8 minutes |

The check runs every search that it ran before, and the first four with proofs. The two largest are now jobs of their own. The three largest have no proofs, as they had none before leaders were given keys.

**To carry evidence was not enough.** A leader that proved its whole log passed, since false evidence only makes voters stricter within these bounds. So there are two new rules.
No replica tells of a commit that it has neither made nor heard of, and none takes a frame for committed where another was. The first catches `proof-of-the-whole-log` and `vote-tells-of-the-whole-log`.
The simulator catches the former in its first seed, and did not catch the latter in 40.

**The first attempt missed states,** as the comparison with a plain search showed. Only the first leader had a key, so a later one made its own, forgot its proof, and heeded an old envelope that the search had dropped.
All three replicas now start with the key. The table's last column is from before that change.
