# One-sync commits, under an independent test

**Current.** The first version of [the rule](../decisions/writes/one-sync-commits.md) lost an acknowledged entry on real processes, with one bad machine. Floor records closed that.
No round under load lost an entry, forked the log, gave a stale read or accused an intact disk. [Three narrow cases remain](#what-remains) in which 122d1224 was safer.

2027-01-10. Half an hour on three shared cores. Three builds were tried: with the anchor alone, with one copy of each floor record, and with two.

## What it found

All of it came from one question: which writes did a seal make, that used to back each other up? Each case was staged on loopback. Two appends follow each other at once, so that the second is anchored and not
sealed. Every process is then killed, and a reboot is `drop-mark`.

| case | 122d1224 | anchor alone | one record | two records |
| --- | --- | --- | --- | --- |
| A minority is down. After a reboot one holder's last frame is damaged, and its anchor is an older one. It resumes beside those that were down, on a true word. | refused | **lost** | kept | kept |
| The same, but the anchor's newest blocks are damaged | refused | **lost** | kept | |
| The same, but the anchor is missing and the operator vouches | refused | **lost** | kept | kept |
| The last frame is damaged on three of five, or one of two, and all return (P64) | elects | **stops** | elects | elects |
| `inspect` and `force-restart` on a disk whose last acknowledged frame is damaged (P92, P94) | exit 1 | **no damage** | exit 1 | |
| The first case, with one block of the newest floor record damaged too | | | **lost** | kept |
| The case of P64, likewise | | | **stops** | elects |
| An upgrade beside a full anchor device | | **does not start** | starts | |
| One replica starts the new program, and goes back to 122d1224 | | goes back | goes back | |

In the first three the lost entry's index went to another entry. Over 18,000 seeds had missed that, since no fault of the simulator's damages an anchor, or puts one back alone.

## What remains

- **Both blocks of the newest floor record and the frame are damaged, and that machine's anchor is old.** A true `resume` beside voters that were down then loses the entry, in 3 runs of 4. That takes two bad
  disks on one machine, within 50 ms of entries. In 122d1224 the generation file showed even the loss of both blocks of a manifest. What is left of the data is what a rollback would leave, and data and anchor that both go back have always passed.
- **The anchor has a frame, its floor record is missing, and the frame is damaged.** A power cut between the two writes can leave that. The disk is then taken for rolled back, and no longer counts in an election by all.
  On one of two voters the cluster stops as a lost majority, though the other has every entry. P64 has no such exception.
- **The narrowings that the decision lists.** A backup of both the data and the anchor passes if no seal followed it, and a majority that loses an unanchored write cannot know. By reading, promises 1 to 5 and the table of restarts rest on neither.

## Under load

The rounds are those of test/promises, with its disks that lose what was not flushed, at a tenth of its load. They judge what clients were told at all three doors.

- `last-writes` hangs or slows the anchors, takes images of a minority, saves one more entry and crashes every replica. That minority returns rolled back, damaged, empty, or with an old or missing anchor.
  It resumes beside as few others as make a majority, out of reach of witnesses. It was played with 1, 2, 3, 4, 5 and 7 voters, and with power cuts amid replacements for 3 and 5.
- `troubled-anchors` fills, fails or slows an anchor's device, cuts the leader off, and cuts the power as its tail is undone. One block of every anchor is then damaged.
- Older rounds were played with anchors that take 12 ms, so that frames commit ahead of them: `catchup`, `cleaning`, `cuts`, `edges`, `heirs`, `restore`, `standby` and `topics`. `full`, `backups`, `three-bits` and `vouch` ran as they are.

| build | rounds | appends saved | reads | power cuts | resumes | harmed disks that did not know | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| anchor alone | 13 | 249,146 | 18,174 | 158 | 33 | 58 | nothing |
| one record | 22 | 321,579 | 35,891 | 115 | 12 | 26 | P5, once |
| two records | 2 | 41,698 | 2,984 | 21 | 1 | 6 | nothing, but for a mistake of the round's: it took a removed replica's orderly exit for a crash |

The miss of P5 was 5.25 s, in `edges`, as twelve nodes started on three cores beside two other rounds, and the recorder itself stalled. A leader was elected after 2 s. Alone, with the same seed, that writer's longest pause was 2.1 s. It was not compared with 122d1224.

**The first form of `last-writes` proved little.** It passed a program that commits once all but one voter have written, since the load used up the eight unanchored writes before the images were taken. It now hushes the clients first,
and caught that program in one round. Eight of the first build's 13 rounds had the weak form. Nor did the round meet the first find, in five tries of that harm.

A script also upgraded 3 and 5 voters from 122d1224 under load, with an archive. It then killed all 34 times, with 8 reboots, 17 erasures, 17 trims and 5 forced restarts. All 10,349 saved entries were there, and no erased one came back.

## The changed tests and documents

| what | verdict |
| --- | --- |
| The simulator's check of a commit, the search, and the rehearsals | They allow the second way to commit, and are otherwise as strict or stricter. No excuse was added. |
| The simulator's copy over the files | Narrower, as the rule is. |
| The round `anchors` | Looser by eight writes, as the rule is. |
| The model's slow follower and slow node | Looser as ratios, and tighter in milliseconds. A slow follower now costs a sync. |
| The budgets of syncs, and of a lone append's statements | Looser, and recorded. A crowd's syncs more than double. |
| The tests of the anchor, the store and raft; planted bugs whose text moved | As strict. |
| `three-bits` and `backups` | Unchanged. The first sleeps until all is sealed, and so could not see the break of P64. |
| P67, P85, N30, and what guarantees.md says of `strict_recovery = false` | **Weaker,** and reworded to say so. The numbered promises 1 to 5 and the table of restarts are unchanged. |
| P57 and P64 | Unchanged in words, and no longer true without exception. See above. P57 also fails if a majority loses an unanchored write. |

## Not tried

Full load, or a real disk. Machines that are reverted with their memory. TLS, gateways, and Kafka's transactions. Growing or shrinking a cluster, where members were only replaced. A power cut while the anchor's file is lengthened.
Sectors that cannot be read. A rolling upgrade. `strict_recovery = false`, but for one round. No seeds were run, and the build with two records had only the directed cases and two rounds.
