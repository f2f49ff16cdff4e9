# Checks and sweeps up to 122d1224

**Superseded** by [docs/testing.md](../../docs/testing.md), of which this was a part until 2027-01-10.

## The latest black-box check

    make promises ROUNDS='telling --jobs 6 --load 0.3'    # the 43 rounds that show most, for 16 cores
    test/promises/hazards OUT                             # three hazards at Harrowgate's full load

**This check is older than the [unreleased fixes](../../CHANGELOG.md), and missed the faults that they cure.** An independent review wrote the rounds. These ran on 2027-01-08, at `--load 0.3`. **None showed a wrong answer, or a loss that the guarantees rule out.** Except in the first row, up to four rounds shared four cores.

| commit | seed | rounds | verdict |
| --- | --- | --- | --- |
| 5813199a | 478478 | 42 | 1.3 million appends and 935 faults. **Promises 5 and 144 broke** once, in `power-default`: after a power cut one franz-go producer paused for 5.1 s, 1.6 of them before the operator's resume. That is open. |
| 95bb29e9, with a later fix to coordinators | 5509 | 4, of groups | Nothing broke. |
| 6a24d691 | 5507 | 6 | Nothing broke. |
| 483de0f4 | 5501 | 16 | Nothing broke, but for two new rounds that asked for what the manual refuses. They were mended, and have since held. |

The self-test rejected all 109 doctored histories. Nothing was checked with zones, tokens or limits on rate, on separate machines or against S3. The hazards were last run on b97cab80, before a leader lent its state, and passed.
The journal has [the details](audit-of-coordinators-and-loans.md), [the check before](audit-of-the-shelf-and-users.md#verdicts), and [earlier ones](audit-of-the-redesign.md#verdicts), two of which lost entries.

A [later pass](a-pass-on-six-cores.md) of 140 rounds, on too few cores, showed no loss. Promise 5 broke in it, and in three of 15 further rounds.

Two later independent checks, with security, an archive and an upgrade from 59dc9c7f, showed no loss. [The journal](the-last-check.md) has their verdicts, their finds and what they left out. **Neither ran on the present code.**

## The latest sweep

CI runs seeds 1 to 3,200, with and without `--kafka`, and 1,000 each of `--rescues` and `--mistakes`. The code was mended until those passed, and some [checks were corrected](changed-tests.md).
The 100,000 fresh seeds that a release should have **have not been run**. Expect them to find more: the last changes brought three failures in about 6,700 runs, each a fault of the product that is now fixed.
In 40 of those runs entries were lost and excused, after a rollback with strict recovery off or a revert with memory.

| fresh seeds | runs | failures |
| --- | --- | --- |
| plain, at c50f1fea | about 20,100 | five of the product, none a loss, and one of a check, all fixed |
| `--mistakes`; `--rescues`, after 35683f2f | 1,200; 3,000 | none |
| [rescue stories](../decisions/archive/rescue-stories.md), up to a0b0c1f6 | about 21,000 | 15 of the product and five of a check, all fixed but for one's [remainder](../../docs/known-issues.md) |
