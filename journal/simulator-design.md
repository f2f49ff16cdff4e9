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

The aim was 500,000 events a second on a core. `go test ./internal/sim -bench Seeds -cpu 1` gave 190,000 to 260,000 on a
32-core VM that others were loading heavily, and it has not been measured on a quiet one. The profile is flat. About a
quarter is allocation, and most of the rest is production code: reads from disk, the scrub, the codec and checksums.

## Wrong guesses

- That frames are first seen in order. A leader can send a frame to a follower that has just restarted before it has
  written or sent the one before. The ledger now waits until it sees the frame again, on a disk.
- That safety bugs would come first. Nearly all that the first sweeps found were in promise 5, each needing an outsider
  that is alive enough to keep votes or loyalty and too broken to be of use. Killing and cutting off found none of them.
- That a scenario of an unwitnessed rollback only has to kill the witnesses. A pulse still on the wire witnessed it.
- That a small history is cheap for porcupine. Stale reads overlap everything, and one history of under 500 operations
  took it 30 GB. Its search is now bounded by steps, which unlike a timeout is the same on every machine.
- That chance would send a replica a snapshot of frames that it already holds. It did twice in about 5,000 seeds, so
  one five-replica seed in fifty now opens with a story that leads there.
