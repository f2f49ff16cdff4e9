# W52: a conditional append was saved behind a failed one, past a third

2027-01-06. Fixed. `e42393b` has it.

**How it showed.** An independent test of the core found it on real processes, with no fault. A rival had put one entry in `s`. One client submitted A (if `s` is at 0),
B (if `t` is at 0, writing `t` and `s`) and C (if `s` is at 2). A was refused, and C was saved, in 5 runs of 5. `Submit` promises that C is refused.

**Cause.** [W4's fix](W4-conditions-stop-a-pipeline.md) remembered one append for each stream, the last. B took A's place for `s`, but had no condition on `s`, so A's failure never reached C.
An append that ended before those ahead of it, as an invalid one does, broke the chain in the same way.

**Fix** (`caller/chain.go`). Each stream keeps all the appends that have a condition on it, and the failures that the user has yet to be told. A failure stops every later one directly.

**Test.** `TestAnAppendIsStoppedExactlyAsSubmitSays` compares 2,000 random pipelines with the promise's own words. It fails at its second without the fix. The finder's case now refuses C in 5 runs of 5.

**Cost.** A conditional append that is alone on its stream allocates that stream's record. Not measured.
