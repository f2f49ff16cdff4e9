# Who is waited for

2027-01-04

## The problem

An independent review wrote two plans in which entries were lost while an intact holder of them was connected throughout. No
sweep had objected, since a drawn plan excuses any loss to an unconfirmed quorum that held a rolled-back disk.

- `holder-with-the-second-best-log` lost them under 49 of 100 seeds. The old leader had one more frame than the holder, and could
  not get a request for a vote through. The holder waited for it as everyone did, and then only raced the logs that lacked the entries.
- `two-bets-and-a-holder` lost them under 23 of 60. [Votes](../recovery/two-bets.md) put commits before terms, but the wait for a better log
  still went by terms. So the voters waited for the stray frame, and not for the entries.

## Options

1. **A grace period for each better log in turn.** Two outsiders would take 1.2 s more from promise 5, which has 0.3 s to spare.
2. **Halve the best log's time,** and give the rest to the next. That takes from the usual holder to give to a rare one.
3. **A further 0.4 s, for a log that had to wait and whose links are sound.** We chose this. It covers two trials. It costs
   promise 5 only when two outsiders both have better logs than the majority's, and the lesser looks healthy and cannot win.

For the second plan, a pulse now has the same outline of its log as a request for a vote, and one order ranks both.

## What it showed

Neither plan lost anything under 200 seeds. Over 6,000 seeds of `--rescues`, appends resumed in 2,674 ms at p99 and 4,175 ms at
most before, and 2,678 and 4,175 ms after. A holder whose links are poor, or whose disk takes 0.2 s to save a vote, may still
lose the race. The exception covers it: it was as good as unreachable.

## The checker's excuse

The simulator now refuses the excuse when a holder was within reach for the two grace periods before the election. Only its links
with the quorum count: in the first plan the old leader's link to the holder is faulty, and that must not hide the loss. With the
further 0.4 s taken out and `set may-lose true`, that plan passed all of seeds 1 to 100 before, with 49 losses excused. Now 48 fail,
and one is still excused.
