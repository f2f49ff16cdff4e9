# One build for all the planted bugs

2027-01-08

## The problem

Each of 385 planted bugs had a build of its own, and a change to `wire` or `raft` compiles most of the core again. In CI the replay took 1,027 s beside the other jobs, and it
filled tens of gigabytes of Go's cache. A bug that no longer compiled was found only when its turn came.

## Options

- **A switch for each bug in the production code.** Not built: the product would carry 385 wrong branches.
- **A mutant schema, made as an overlay (chosen).** Each function that a bug changes is copied with the change, and the original calls the copy if an environment variable names that bug.
  384 of the 385 change only the bodies of functions. The other adds one, and still gets its own build.
- **The changed body inside an `if`, or a closure,** would have been less code. A block turns `x, err :=` into a new `err`, and a closure's parameter types can be hidden by the parameters' names.

## Measured

On a crowded machine, with each bug's recorded seed, the schema caught exactly what the separate builds had: 364 at once, and 21 recorded seeds were stale in both.
I had expected the seeds to be all that was left, and they were 602 of 1,680 core-seconds. Much of the rest was running each catching seed again without the bug, so that is now done once for each seed.
