# Groups' coordinators on every replica

2027-01-08

**The problem.** The leader coordinated every Kafka group. Its `limits.connections` bounded their members, it did all their heartbeats beside the main job, and each election sent every member to find it again.

**The result.** Groups fall into 64 shards by name, and each fit replica has an equal share. In `TestThreeThousandGroupsSpreadOverTheReplicasAndOutliveThem` none has over a quarter more than its share,
and no group rebalances as a follower and then the leader are killed. Commits a second were not timed. Four in five now take one more hop.

## Who has a group

The options were weighed by argument, and only the last was built.

| option | verdict |
| --- | --- |
| Hash the name over the replicas that the asked node can reach | No state. But two nodes with different views would send one group's members to two coordinators, which would take it from each other for ever. |
| Leases in the leader's memory | An idle cluster would never be silent, and a relay, which may not forward such a request, could not answer FindCoordinator. |
| **A deal in the log** | Any node answers from its state. It is written at the first group, and when a replica goes or has been back for 5 s. |

**Relays get none.** A coordinator changes any user's groups, and a relay is trusted only with the writes of users who have logged in there. So members are still bounded, by the connections of all replicas together.

## Why two generations cannot both commit

The deal only says where to meet. Safety rests on a *claim*, which the planner answers with a new grant once all that it has accepted has committed. The claimant then loads its groups by a linearizable read.
Each change names its term and grant, so a former coordinator can change nothing, however late it learns.

A follower's changes are forwarded, and one that was given up as unknown may still arrive behind its successor. So a shard's changes are numbered, and one out of turn ends the grant.
That also stops a coordinator that was reverted with its memory, unless just as many of its changes are lost as it had forgotten. [Digests](../../bugs/kafka/K19-a-reverted-coordinator.md) now cover that.
Members' IDs were ordered by the term and the leader's clock, and are now ordered by the term and the grant.

## What clients see

- Grants die with the term, so every coordinator loads again after an election. Calls wait for that, for up to 1.5 s. A group whose coordinator survives sees no error, which is most of [H64](../../bugs/kafka/H64-a-rejoin-after-an-election.md).
- **The price:** a follower's death used to disturb no group, and now moves a fifth of them, after 0.4 s. Its return moves as many again. The leader's death moves a fifth, where it moved all.
- FindCoordinator waits up to 0.8 s for the new deal, if the old names a replica that has just fallen silent.
- Clients add up every broker's ListGroups. So each confirms the deal first, and the leader asks for a retry while a shard's replica is out of touch. A shard that moves between two brokers' answers can still be missed or listed twice, as in Kafka.

**franz-go's `TestTxnEtl` failed on the first version.** A coordinator had changed between a generation's joins and its syncs, and the next called those members unknown, as Kafka does. I infer that elections could always do that, and that more moves made it likelier.
Such a SyncGroup is now told that a rebalance is in progress, which every client takes quietly.

**A follower with a full disk kept its groups,** though it refused them. The leader went by whether it could send readers there, and in a quiet log such a follower is never far behind in bytes.
A replica must now copy what is committed within 0.6 s. I found this by reading, and `TestAFollowerThatHasStoppedCopyingLosesItsGroups` fails without the fix.
That test then showed that such a node hung up on a commit, after which franz-go came back for ever. It now says that it is not the coordinator.

## The simulator

Faults seldom leave two coordinators that can both reach the leader. So the simulator also deals all shards at random, and keeps one coordinator from hearing of it for up to two sessions.
A new check reads the log itself: a group's generation never falls, and no offset follows the roster of a later generation than its own. Three planted bugs were caught in 4, 5 and 22 seeds.
The numbering of changes has only a unit test.

Seed 232 then showed a starved former coordinator answering a heartbeat from memory, which told an evicted member to keep a partition. Its commits would have been fenced. A coordinator that has not seen the deal for 0.9 s now refuses heartbeats.
One whose replica lags can still give such an answer until that counts as stalled, after 2 to 10 s. A lease by linearizable reads would close that, but would refuse sound heartbeats in an overload, and was not built.

Seed 317 showed that 0.9 s can be too long. A successor counts on from a member's logged silence, there 934 ms of a session of 1 s, so it evicted the member 120 ms after loading it.
The former coordinator, starved for only 339 ms, then confirmed that member. So the limit is now the rest of the member's session, if that is less. The gap of a lagging replica was [closed later](../../bugs/kafka/K12-a-lagging-coordinator.md).
