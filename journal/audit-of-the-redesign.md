# The audit of the redesign

Strict recovery, memory marks, trims, bundles and the one-write commit had had no independent check on real processes. [docs/testing.md](../docs/testing.md) had the verdicts
of seeds 1101 to 1111, and [changed-tests.md](changed-tests.md#strict-recovery-the-scrubber-identities-frame-v2-and-trims) has the review of the tests.

## Judging a log from which entries are removed

The judge compares every read with a dense final log. To teach it removals would have touched each of its rules and each reader. So the clients that trim start after the final log has been read,
and a second, small judge goes by receipts and reads alone. The price is that trims never run beside the main load's conditions, groups and follows.

## What it found

- [A start took its own memory mark for another's](memory-mark.md#a-killed-runs-lock-outlived-it). It was the first run of `heirs`, and the simulator has no locks to show it.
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
