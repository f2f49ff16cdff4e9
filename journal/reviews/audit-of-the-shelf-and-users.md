# An independent check of the shelf, restore points, users and the three hazards

2027-01-08. [testing.md](../../docs/testing.md) has the verdicts. Each round is `test/promises/run ROUND --load 0.3 --seed N`. P179 to P186 are new.

We expected stale rounds, since users and checkpoints had changed. None of the 36 in `telling` was. Of 16 others, [two were](changed-tests.md#two-rounds-of-the-black-box-check). The rest were not played.

## The new rounds

| round | shown to be staged by | checks | a planted bug that it caught |
| --- | --- | --- | --- |
| `dormant`, `dormant-files` | 738 to 1,534 names of shelved producers in a checkpoint, and some 10,000 of IDs | 32,468 answers, 15 power cuts at checkpoints | The shelf is not searched for a producer: a doubled batch. |
| `dormant-groups` | 258 such names for 208 groups | 874 fetches, also after a restore | none tried |
| `points`, `points-rows` | The archive no longer begins at segment 0. | A restore from a power cut's image of the archive, every few seconds | Deletion and purge wait for no restore point. |
| `users` | | 1,793 uses allowed and 3,038 denied | A relay ignores changes. |

A power cut comes within 8 ms of a checkpoint file's first write. Whether that one was whole or only added pieces was not observed.
A planted "serve before hearing the users" broke no P184: a node that returns cut off serves nothing for other reasons too. Users were not checked through a restore or at gateways.

## Found: the scrubber's states were unsigned

In `points-rows`, 2 of 22 restores were refused as `UNSIGNED`. The first guess was a purge that removes a signature before its state. But the state was the newest.
The host gave the key only to the jobs that upload segments, and the states for an erasure, a restore point or a repair go up in the scrubber's. Such a state passes once a later archived segment records its hash,
so every test that restored at its end had missed it. The simulator does not run the host. Nothing was lost, but the operator was told of a forgery, or to move away the only state.
Every job now has the key (8f817add), and then 40 of 40 passed. `TestTheStatesThatAnErasureUploadsAreSigned` fails without that.

## A full archive

With a million streams, `archive_retain_mb = 32` removed no object in 165 s under one leader. A large state is archived seldom, and a purge needs three in one term, or waits of ten minutes that each new leader begins again.
So `points-rows` hurries it by an erasure every 2 s. Each uploads the state again, and once that filled the archive's 2 GiB. The replicas logged it, and archived and trimmed nothing for the remaining half minute.
The round emptied all five disks regardless. All 1,705 breaks of P169 to P171 and P176 came after that restore, and those that were read are of a lost tail. The round is unchanged, so it can fail like that again.
It is not in `telling`. By the code, a full archive stays full until someone makes room.

## The three hazards

`test/promises/hazards OUT --seed 4403` at b97cab80, on 24 cores and tmpfs: 150,078 appends a second for 20 s, with 3,000 consumers. All 3,451,020 were saved, and the audit passed. The worst wait was 1.61 s.
An earlier run passed too, but kept no logs. Only Go clients were used.

| hazard | what stood in | evidence |
| --- | --- | --- |
| A leader loses power in mid-batch | Every sync is slowed to 200 ms, and 100 ms later it gets SIGKILL. Its memory mark is deleted, and its last 4 KiB zeroed. tmpfs loses nothing else, and the kernel resets its connections. | `cut off an unsynced tail after 10+51662848`, while its successor stood with 10+62038016: 10 MB were sent and not on its disk. |
| A handover with 20,000 unanswered | Syncs of 200 ms build the backlog. | `an operator asked`. About 62,000 were due and unanswered, by the rate less the answers. Some may have waited in their clients. |
| A snapshot races a truncation | The leader is cut off for 6 s, inside its process. | `dropping uncommitted frames from 37+35962880 to 37+36102144`. The snapshot was sent 3 ms later, and installed 11 ms later. The logs do not show whether the cut was durable by then. |

## Pauses and elections

`consumers`, `gateways` and `details` missed promise 5 at seed 4404, and with it P38, P48, P51 and P101. Five rounds and cold builds then shared four cores, and the recorder itself stalled in each.
All three use TLS, whose handshakes are newly rationed, so each was played once more, one at a time: the longest pauses were 1.9, 1.3 and 0.8 s. That points to starvation, and does not prove it.
On the same cores `dormant` had 16 leaders with no fault, and `producers` 27 and 38 with three kills. All had floods of `InitProducerId`, and the cause was not isolated.

## The check's own faults

- `dormant` first reported 260 breaks, for `UNKNOWN_SERVER_ERROR` to a redated repeat of a producer's first batch. That is P65's answer, shelved or not. The judge allows just that, and still requires that nothing is added.
  It also began new producers under a full quota.
- It looked for `rows.shelved` in `tideline_notices_total`. Notices that are not logged are listed there, and stay at 0.
- `dormant-groups` twice shelved nothing, since a frame ages the log by at most 100 ms.

## Verdicts

These ran on 2027-01-08, at `--load 0.3`. **None showed a wrong answer, or a loss that the guarantees rule out.** Except in the first row, up to seven rounds shared four cores, so the pauses say little.

| commit | seed | rounds | verdict |
| --- | --- | --- | --- |
| e980f85f | 259045 | 39 | Nothing broke, in 1.1 million appends and 902 faults. |
| b97cab80 | 4401 | 38 | Nothing broke, in 1.3 million appends and 761 faults. |
| b97cab80 | 4402 | 6 | `users`, `points`, `dormant` and `dormant-files` held, `dormant` after two faults of the check were mended. Two could not be staged. |
| b97cab80 | 4403 | `hazards` | Each was reached at 150,000 a second, and the audit passed. The power cut was imitated, on tmpfs. |
| a0b0c1f6 | 4402, 4404 | 21 | **Promise 182 broke** in `points-rows`: a restore refused an unsigned state. 8f817add fixes that. **Promise 5 broke** in `consumers`, `gateways` and `details`, by pauses of 5.2 to 8.7 s on starved cores. Played one at a time they paused under 2 s. `authority` failed until it allowed for the wait after a power cut. |
| 3e2f2702 with that fix | 4404, 4405 | 2 | Promise 182 held. **`points-rows` failed** under 4404: its archive's disk filled, so the closing restore lacked what was never archived. |

`TestANoticeThatTheMetricsListIsCounted` is marked, and shows what is open of K26.
