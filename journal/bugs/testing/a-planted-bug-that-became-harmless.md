# A planted bug that became harmless, and a slow seed that was called stuck

CI found both, at 4e4c1647.

## `found-row-already-in-memory` survived 6,000 seeds

The bug remembers a listener's word that a stream has no row, although memory has one. When it was planted, a fetched result simply aged
out after two generations, so this one could outlast the row in memory. Since then `carryFetched` corrects each result as its row
leaves memory. That is a second defence, and it masks the bug wholly. Only a part of the planted bugs had been replayed after that change.

It is now hunted with that defence off, in the scenario `new-streams-beside-slow-flushes`. Two of 420 seeds catch it there.

- I first guessed that it had always been harmless, and had been "caught" only by reshuffling a seed into some other failure. Its old seed
  showed a row that ended at 0, which is its own symptom.
- My first way to take the defence off left a bug of its own, since late searches were still believed. Seeds failed, and I took those for
  catches, but they failed without the planted bug too. The hunt's control run showed that.
- Refused conditional appends and echoed messages did not make it likelier: 0 of 320 runs. An append that is saved makes its row young again, which hides the stale result.

## "Seed 518 fails with no bug planted: a run ends"

That seed takes 40 s of processor time, which was just the hunt's limit. So a slow seed could have passed for a catch, had it taken 39 s without a bug and 41 s with it.
That limit is now two minutes. It had happened: four bugs of the Kafka door were "caught" by seed 13, which takes 35 s with no bug. With the new limit, real checks catch them after 16 to 53 seeds.
Of nine others that were caught as endless, seven now end, at a real check.

The sweep had its own limit, of ten minutes by the clock. But `make test` gives the sweep only idle cycles, so a busy machine could fail a sound seed.
Both now use `sweep.RunWithin`, which wants the processor time to have passed the limit too. An endless loop still fails
(`TestARunThatLoopsIsStuck`), and a run that only waits does not (`TestARunThatWaitsForAProcessorIsNotStuck`).

## A third job failed, and was not named

CI's excerpt showed two of its three failed jobs, and only one failed test. The stale seeds had doubled the work that shares the idle cycles, so I guess that the third was the sweep, as above, or `go test`'s 30 minutes for the tests in virtual time.
Neither was reproduced. On a busier machine those tests had run for 19 minutes when I stopped them. They now have 80.
