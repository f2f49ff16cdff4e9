# seeds-10: the long sweep, and five pauses that are not traced

2027-01-09. **Open.** The aim was 100,000 fresh seeds over the four modes. It shared its machine, and ran 58,145, on the core of 0290201e. The core has changed since, so the count must begin again.

| mode | seeds | failed | losses or stale reads excused |
| --- | ---: | ---: | ---: |
| plain | 15,563 | 3 | 74 |
| `--kafka` | 14,582 | 5 | 61 |
| `--rescues` | 14,000 | 2 | 2 |
| `--mistakes` | 14,000 | 4 | 305 |

| cause of the excuse | runs |
| --- | ---: |
| a rollback with strict recovery off, or after a resume | 330 |
| a reverted leader's stale reads | 26 |
| a revert with memory, of which the hypervisor gave no sign | 8 |
| run before the sweep counted by cause | 78 |

## What failed

These seeds replay only at 0290201e.

| seeds | what | state |
| --- | --- | --- |
| `--mistakes` 920003532, 910000191 | a loss, and a log that stopped | seeds-7, fixed |
| `--mistakes` 910000237, 920010199 | a revert was not noticed | seeds-6, fixed |
| `--kafka` 920002761; 920006893, 920008571 | a deletion that was right | seeds-8, the check was wrong |
| `--kafka` 920000533, 920007031 | an erasure took over ten minutes | seeds-9, open |
| 920008831; `--rescues` 920008142; `--kafka` 920010786 | appends did not resume in 5 s | open, not traced |
| `--rescues` 910001976; `--kafka` 920000689 | an append took over 3 s under a sound majority | open, [partly traced](../overload/K61-lost-forwards.md) |
