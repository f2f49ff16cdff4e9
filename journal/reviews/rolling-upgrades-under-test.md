# Rolling upgrades, under an independent test

**Current.** No roll, and no race with finalizing, lost an entry or left a cluster stuck. The rescue commands took no notice of releases, and could lose entries in two ways. Both are fixed.

2027-01-10. Real processes on three cores of a crowded machine. *Old* is the release candidate and *new* is 0.2.0, built from one commit, so they differ only by format 8.
Two writers sent numbered appends by HTTP to any node, and repeated each until it was saved. Afterwards every copy of the log had to have each at the index that was given, once.

## What was found

| | find | now |
| --- | --- | --- |
| 1 | The old program's `restore`, soon after finalizing, said that a segment "may have been edited", and advised `--despite-damage`. With that it lost 9 of 213 acknowledged entries, though the archive was whole. It refused a state in the new format, but the archive gets one only some segments later. | Every rescue, `inspect` and `mend` refuse a frame that sets a format which they lack. A disk's manifest lags behind its log likewise. |
| 2 | The new program's `force-restart` wrote a seed while two of three replicas of 122d1224 were serving, with no archive and no security. It took their refusal of its protocol for silence. | One that answers so counts as running. |
| 3 | After finalizing, with an old relay running, `upgrade finalize` said "nothing was finalized", and `status` said nothing of why the relay was useless. | Both say that it is finalized, and name the nodes. |
| 4 | `vouch` wrote the anchor of a directory of 122d1224 without waiting for a majority. That release still started. But by the code, lifting the doubt on a full disk would have converted the manifest. | It refuses such a directory. |
| 5 | One replica of three converted on the word of a second, which then exited since its HTTP port was taken. | Open, as roll-5. To check the ports first would leave the anchor, the archive and the directory itself. |
| 6 | The runbook did not say that an unknown outcome of finalizing ends the way back. Replicas that went back then committed the command, and stopped. Nor did it say that the chart's update cannot make the last stop, which is by reading only. | It does. |

Each fix has a test. So has the earlier one, for the release of a member that stops just as the upgrade is finalized.

The simulator's seed 8531027 said that a member had never run the new release, and was a false alarm. Its trace shows that member announcing the new one 0.1 s before the finalizing.
The operator's restart of a sole voter's learner went past the place where the check notes starts, and also reads the directory as the old release would. It no longer does.

## What held

| tried | runs |
| --- | --- |
| Finalizing within 90 ms of: one, two or all replicas going back (23), the relay going back (2), the leader's kill (5), an old program on a backup (6) or on an emptied disk (5), an old member's addition (4) | 45, of which 18 finalized |
| The same with 40 ms syncs, and up to all nodes going back, so that the command was in the logs and not in the manifests | 24, of which 11 ended unknown |
| Forward, back and forward: by signals on three replicas, and by `tideline restart` on five with a relay and a gateway, and then rebuilds of emptied nodes | 2 |
| Refusals for an old gateway, a silent replica, a silent relay, also across restarts of all replicas, and with security for an old relay and a user who is no admin | 2 each |
| Old nodes after finalizing: on their directory, which stayed unchanged; empty; removed; of a dead cluster. Go clients passed over an old gateway and relay. | 1 or 2 each |
| `restore` and `force-restart` by either program, before and after finalizing, and founded by either | 8 pairings |
| The last stop with security, an archive and retention: users, topics, compaction, a trim, an erasure, closed and deleted streams, named IDs, a cursor, a group, and committed, aborted and open transactions. A minority went first and back. All read the same at each step, and the open transaction committed afterwards. | 2, one by SIGKILL |
| The last stop with 1, 2, 2 of 3 and 3 of 5 voters, new addresses, founders that never ran, an emptied replica, and two of five that went back under load with no file changed | 1 each |
| `inspect`, `drop-mark`, `mark-archive`, `found` and both rehearsals by the new program on 122d1224's files, which then started | 2 |
| librdkafka's transactions and a group, through forward, back, forward and finalizing. All 10,672 committed records were read once, and none of 3,552 aborted ones. | 2, one by SIGKILL |
| Every replica of a mixed cluster killed without its memory mark, and started with one program | 2 |

After [one-sync commits](../decisions/writes/one-sync-commits.md), these were run again and held: six more races, `tideline restart`, the last stop with security and with each number of voters, the minority, and the offline commands.
The races in the table had 25,998 acknowledged appends. An empty directory on which the new program has started is refused by 122d1224, and must be emptied again.

## Not tried

The pause. A bucket, edges, Kubernetes and the packages. Lost writes and full disks during a roll or the conversion. Java's clients. `mend`.
Two releases that differ in more than one command and one field, and a cluster that skips a release.
