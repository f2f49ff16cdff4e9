# The audit of the redesign

Strict recovery, memory marks, trims, bundles and the one-write commit had had no independent check on real processes. [The table below](#verdicts) has the verdicts
of seeds 1101 to 1111, and [changed-tests.md](changed-tests.md#strict-recovery-the-scrubber-identities-frame-v2-and-trims) has the review of the tests.

## Judging a log from which entries are removed

The judge compares every read with a dense final log. To teach it removals would have touched each of its rules and each reader. So the clients that trim start after the final log has been read,
and a second, small judge goes by receipts and reads alone. The price is that trims never run beside the main load's conditions, groups and follows.

## What it found

- [A start took its own memory mark for another's](../decisions/recovery/memory-mark.md#a-killed-runs-lock-outlived-it). It was the first run of `heirs`, and the simulator has no locks to show it.
- A resume can lose an entry though its word is true (N62). `bit-power-default` did not show that, presumably because a quiet log seals at once. `unsealed-resume` hangs two anchors first, and lost the entry in its one staged run.
- The wrong guess was that the write path would be the trouble. Bundles, the fan-out stage and flushes in any order lost nothing and gave no wrong answer.

## That the new rounds can fail

A build in which any restarted run counts as an heir lost 1,208 confirmed appends in `restored` (seed 1199). The self-test has nine lies about topics. `cursors`, `copies` and `scrubber` have had no such trial.

## The reproducers of earlier reviews

The seven of the open bugs of c9658bc all pass at 1e0e0477. Of the 81 for a6f969f, 65 passed as they were. Two show H3's outage, since they do not run `give-up`, as before.
Six passed once their staging took a new step, such as `mark-archive`. One (H17) could not be staged at first, and passed a second time unchanged. Seven stayed unstaged: the product refuses a step of each, by a quota or a guard, or of one for a cause that was not traced.

## Not run

`abuse`, `authority`, `backlog`, `bounded`, `crowded`, `distant`, `elections`, `expiry`, `far-holder-default`, `gateways`, `hoarders`, `kept-frames`, `laggard`, `last-places`, `lone-holder-default`,
`long`, `renewals`, `saturated`, `slow`, `sluggish`, `thin` and `upgrade-last`. Most judge time or memory, which the machine was too busy for. Some may still expect what c9658bc did.

## Verdicts

Two independent reviews ran the check on 2027-01-08, on an overloaded machine, so its pauses say little. `make promises ROUNDS='telling --jobs 6 --load 0.5'` saved 1.45 million appends through 580 faults, in the second row.
The rows below that had `--load 0.3` on four cores as the write path changed: 95 of the 121 rounds, 3.9 million appends and 2,000 faults.

| commit | seed | rounds | verdict |
| --- | --- | --- | --- |
| b00fc098 | 489763 | 6 | Nothing broke in `uploads`, `cure`, `bank`, `overload`, `waits` and `retention`. |
| 81072b89 | 935842 | 32 | No loss, wrong answer or break of promise 5. **`mix-default` failed** (P29, P32): the check's own power cut tore an ext4 superblock, so one replica could not be started again. |
| 0238a863 | 1111 | 4 | No loss or wrong answer. In `mix` all writers paused for 5.5 s, in a wait after two reboots that [the guarantees](../../docs/guarantees.md#restarts) allow. |
| 42299566 | 1110 | 33 | No loss or wrong answer. **Promise 5 broke** once: a Kafka writer paused for 5.3 s in `gateways-default`. |
| 84c84145 | 1107, 1108 | 28 | **`unsealed-resume` lost an acknowledged entry,** with three disks intact: [a resume beside disks that lost an unsealed write](../../docs/guarantees.md#the-fault-model). **Promise 5 broke** once: a Kafka writer paused for 6.0 s in `power`. |
| 2bbc35ff | 1104, 1105 | 37 | No loss. **A user got 301 connections with a quota of 300,** and a committer of offsets paused for 5.1 s in `shares`. Neither was traced. |
| 1e0e0477, bf0d05b4 | 1101 to 1103 | 66 | `machine` lost 1,020 appends, as `strict_recovery = false` allows. **`heirs` waited with no reboot,** for a bug that is fixed. |

Seven rounds first failed on an expectation of their own, and [were corrected](changed-tests.md#the-black-box-check). The self-test rejected all 90 doctored histories.
Nothing was checked at Harrowgate's load, on separate machines or against S3. Shedding was reached only [with a smaller queue](breaking-transactions-and-the-archive.md#overload).
