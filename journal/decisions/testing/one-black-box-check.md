# One black-box check

2027-01-08

**The problem.** There were two, each with its own clients, record and judge. `test/promises` had far more rules, but ran only in namespaces on one machine, as root.
`assay` could record a cluster on separate machines, and was the only one in `make test`. Each new feature got rules in the first alone.

**The options.**

| | |
| --- | --- |
| Move `assay` under `test/promises` | Still two judges. Not done. |
| Give `assay` the other's rules | About 14,000 lines to port. Not done. |
| Let `test/promises` record a cluster that it does not run | Chosen. It took about 350 lines, and 3,300 went. `0c12e956` is among the last commits with `assay`. |

The judge already knew faults only as spans of time. So a list of faults, written afterwards by whoever caused them, is turned into those spans. Only a partition needed something new.

**What was given up.** `assay` merged the records of several machines, and streamed them to files, so it could audit 100,000 appends a second for minutes.
Now one machine records each cluster, in memory, for at most six minutes. In return no rule about order depends on how far clocks differ. `tideline bench --part` audits the high rates, from several machines, with fewer rules.

**The tests that replaced `assay`'s** are in [changed-tests](../../reviews/changed-tests.md#assay).
