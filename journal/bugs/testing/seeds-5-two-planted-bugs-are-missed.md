# seeds-5: two planted bugs were no longer caught

2027-01-09. Fixed. Found by the whole check, after changes to the core had reshuffled the seeds.

| bug | its last seed | tried since, in vain |
| --- | --- | --- |
| `vote-wants-both` | 619 | over 4,000 |
| `live-block-not-copied` | 2481 | 500 in order, and over 1,400 whose plans have trims |

For a while both were marked `elusive`, and the replay left them out. That eased a check, and the mark is gone.

## A wrong guess

We took both for rare cases, which a plan that reaches them often would cure. We wrote such plans, and each bug passed 20 seeds of 20.
The traces showed that the cases did arise, and that a second defence made each harmless:

- Two replicas refused each other their votes, as the bug has it. After 0.6 s with no leader, the one with the long log borrowed the other's later frame, and won.
- The collection dropped the blocks. Readers then rebuilt them from the packs, as they do for a block in a stretch that was given up. Reads from disk rose by a quarter, and none was wrong.

So the old seeds were probably those in which something else had held up that defence too.

## The fix

Each bug now names its defence in `masked_by`, and is hunted without it. A bug can also name a `scenario`, whose seeds are tried in place of drawn plans:
`short-log-of-a-later-term` and `collection-of-untrimmed-streams`. As ever, a seed counts only if it passes with the defence gone and no bug.

The first draft of the first plan let the later term's leader live until the rescue, so there was no election.
