# Shrinking a failure, and drawing it

2027-01-04

## The problem

A drawn plan has about a hundred steps and thirty settings, and one seed's trace was 224,000 lines. Nobody can read
that, and a seed stops reproducing its failure as soon as the code or the drawing changes.

## Shrinking

The shrinker edits the plan and not the random choices, because a plan is text that means the same after the code has
changed. The price is that nearly any edit changes the run's luck. So when a pass keeps nothing, each edit gets 4 and
then 16 seeds.

| planted bug | steps | events | runs |
| --- | --- | --- | --- |
| `ack-before-sync` | 103 to 1 | 1,316 to 263 | 13 |
| `truncate-on-resend` | 72 to 3 | 15,789 to 1,480 | 124 |
| `vote-by-length` | 115 to 7 | 85,859 to 2,403 | 1,051 |

The last kept a rescue, an expectation and a heal that only let time pass. An edit that replaces such a step by a wait
took it to 5 steps and three replicas.

The guess was that a plan which survives so many changes of luck would fail under most seeds. It was wrong: those 5
steps fail under 2 seeds of 50, because the shrinker will trade a likely failure for a shorter, luckier one. So the
command now prints that rate. Refusing edits that lower it would cost many runs for each edit, and has not been tried.

"The same check fires" is not enough by itself. Take the heal away from an expectation, and it fails on correct code
too, so those stay together. Any panic is the same check, so the first line must match as well. And a scenario's own
expectation fails most easily with no story at all, so that is not shrunk.

## Drawing

The page paints on a canvas, since a run has too many marks for an element each. It carries the run as gzipped JSON:
2 MB for a 41-second seed, and 57 KB for the shrunken failure in the documents.

Dimming what is not in the failure's causal past helps less than expected. Replicas talk so much that nearly everything
but the last millisecond is in it. So the page also draws one path back from the failure, through each message and disk
operation, and that is what tells the story. The trace does not say which of a round's inputs caused an output, so the
path takes the latest. Recording that exactly would mean threading causes through the replica.
