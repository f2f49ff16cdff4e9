# The simulator runs plans, and believes only the disks

2027-01-04

## The problem

Seeds rot: any change to the code redraws the run, so a failing seed is no regression test. And a checker that asks
replicas what they hold shares their mistakes.

## What was chosen

- **A seed draws a plan, and the run depends on the plan alone.** The alternative, drawing faults from rates as the run
  goes, is shorter, but its failures cannot be read, edited or shrunk. With plans, each liveness bug of the first sweeps
  became a scenario of about a dozen lines, which was seen to fail on the code before its fix.
- **The script drives the timeline.** A step that waits just runs events until its condition holds. So the script is
  straight-line code with no callbacks, and an `await` ends at the very event that meets it.
- **Jobs are coroutines.** Running each job at one instant would be faster, but no crash could land inside one. Their
  stacks are pooled.
- **The ledger keeps every sealed frame as a tree.** That makes the one excuse exact: the lost frame must lie off the
  path of an unconfirmed election whose quorum held a rolled-back disk. Excusing whatever follows any rollback was
  simpler, and would have hidden bugs in exactly the runs that matter.
- **Promise 5 follows one fresh append,** from a client that has lived through the faults. That is stricter than "some
  append is acknowledged", which is all that the audit of a real run asks.

## Speed

The aim is 500,000 events a second on a core, and docs/simulator.md has the benchmark. The profile is flat: no function
has a tenth of it. Allocation had a quarter, at 10 objects an event. On a loaded machine one binary's speed varied
twofold, so the later changes were compared by running both versions at once on one core, and by their trace hashes.

| change | gain |
| --- | --- |
| no closure or status for each packet, job and flush; file names without `fmt`; one-byte numbers (10 objects to 7) | 40%, in one pair of runs |
| rehearsals share the disk's lists and reuse their buffer; small packets share a slab | 9% |
| collecting at 1200 percent, not 300; at 3000 the kernel took back what the collector gave | 6% |
| huge pages for the heap (not kept) | 2% |

Most of what is left is production code: readers' walks of the index, the scrub, the codec and checksums.

## Wrong guesses

- That frames are first seen in order. A leader can send a frame to a follower that has just restarted before it has
  written or sent the one before. The ledger now waits until it sees the frame again, on a disk.
- That safety bugs would come first. Nearly all that the first sweeps found were in promise 5, each needing an outsider
  that is alive enough to keep votes or loyalty and too broken to be of use. Killing and cutting off found none of them.
- That a scenario of an unwitnessed rollback only has to kill the witnesses. A pulse still on the wire witnessed it.
- That a small history is cheap for porcupine. Stale reads overlap everything, and one history of under 500 operations
  took it 30 GB. Its search is now bounded by steps, which unlike a timeout is the same on every machine.
- That chance would send a replica a snapshot of frames that it already holds. It did twice in about 5,000 seeds, so
  one five-replica seed in twenty now opens with a story that leads there.
