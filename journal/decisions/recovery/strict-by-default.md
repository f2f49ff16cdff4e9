# Strict recovery by default

**Problem.** With default settings, 43 of 6,000 fresh seeds at c9658bc lost acknowledged entries, and were excused. [The proof](../../bugs/recovery/L13-unwitnessed-rollback.md) that no protocol can prevent that shows only that
promise 1 or promise 5 must yield. A fault may cost time, but never a right answer. So this reverses the earlier choice.

| option | after a power cut with a voter away | restored machines that are safe, of five |
| --- | --- | --- |
| Bet after 1.2 s, as before | Resumes | None |
| Wait for four of five (modelled, not built) | Resumes with one away, waits with two | One |
| **Wait for all, or a proven majority** | Waits | Two |

The second keeps neither promise whole. The third needed [a way out](resume.md), and [a mark in memory](memory-mark.md) so that mere restarts never wait. The first remains as `strict_recovery = false`.

It has two more costs. A cluster that starts from a seed needs every member, or a `resume`. And a last copy that is in doubt cannot be read while a voter is down (L22).

## Configs that say false, and never meant it

`init` and `dev` wrote `strict_recovery = false` into every file, so a new default alone would have reached no existing cluster.

- Renaming the key, or honouring it only beside a version number, would overrule everyone who writes `strict_recovery = false` by hand.
- Refusing to start would turn an upgrade into an outage.
- **Chosen:** the line is ignored, with a warning, only where those programs put it: after `data_dir`, and before four keys that they always wrote. New files have it elsewhere.

An operator who read that line and agreed with it cannot be told from one who did not, and gets the safe value.

## Tests

The requirement changed, so tests of an unattended resume now set `strict_recovery = false`, with their steps and limits as they were. Each has a twin.

| where | how they were found | twin |
| --- | --- | --- |
| scenarios | Any that restarts or harms a replica before it heals | `TestScenariosUnderTheDefault`: the same faults, with marks and without. It may wait if it says why, loses nothing, and must recover. |
| `raft`'s scripts | Any with an unconfirmed election | `TestScriptsMakeNoBetUnderTheDefault` |
| `replica`, `lockstep` | Those that fail with the setting forced on: six, and none | `TestUnderTheDefault`, with an operator |
| `test/` | By reading, and by running it | `inBothModes` |
| `test/promises` | By reading | The rounds named `-default` |

Strict recovery hides other defences, since a cluster that waits anyway passes "expect no append". So those tests are pinned too, and the seeds that open with an unwitnessed rollback still bet three times in four.

`everyone-mediocre` restarts nobody until it heals, and was pinned by mistake at first. Its twin, whose timing differs by 300 ms, then had an append that took over 5 s. The scenario itself fails
in the same 4 of seeds 0 to 299 under either setting (70, 162, 163, 198). Every link in it loses 5% and every disk is slow. That has nothing to do with recovery, and is not fixed.

The simulator used to let any majority wait that was not all Proven by its own word. It now goes by the faults: a majority with no reboot owes promise 5. In half of the other waits the operator resumes.

## Sweeps

| seeds | failed | cause |
| --- | --- | --- |
| 1,500 with `--mistakes` from 910,001, before the log named disks | 910592 | With the setting off, a replaced machine was admitted again, displaced again, and then bet. It passes now that disks are retired. The checker did not excuse it, since it never forgets that a twin was told of its replacement. |
| About 300 plain from 910,001, likewise | 910273 | L39: late envelopes of ended runs made the voters doubt two living ones. Its plan passes since L39 was fixed. |
| About 550 plain from 920,001 | 920054 | A power cut took the memory mark before its verdict was saved. [Fixed](memory-mark.md#a-verdict-that-a-power-cut-took). |
