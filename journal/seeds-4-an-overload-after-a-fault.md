# seeds-4: promise 5 is missed in an overload after a fault

2027-01-09. **Open.** Found by the simulator, at seed 2515 with `--kafka`, which is one of the whole check's fixed seeds.

**How it showed.** Five seconds after all were connected, some append had not resumed. The log had a leader and went on committing. Over a hundred writes a second were refused as "too many writes are waiting", and about as many were duplicates.

**Cause.** Not traced. It looks like the light writer who waits [behind an outage's backlogs](heaviest-first.md). We do not know whether a recent change caused it, or only reshuffled the seed.

**No fix was tried.** The Makefile's sweep leaves this seed out, and `TestAppendsResumeInAnOverloadWithKafkaClients` runs it unchanged, as an expected failure. If a change only reshuffles the seed, that test will say that the bug did not show. That is no cure: trace it at the commit that added this file, and put the seed back in the sweep.
