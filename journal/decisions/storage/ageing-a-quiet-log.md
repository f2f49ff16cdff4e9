# Ageing a quiet log

**Current.** While a refused user waits for rows to expire, a frame also says how long the log was silent before it. One refusal costs about 32 frames, and not up to 4,200 (age-1). 2027-01-10.

Rows expire by the log's own age, which a frame advances by at most 100 ms, since a date can leap. So the leader wrote an empty frame every two heartbeats for 337 s: 17 MB, on disks that may be nearly full.

| option | why or why not |
| --- | --- |
| Write frames only while the user keeps being refused | One who waits for as long as it was told would be refused again. |
| One command at the end, which sets the age | A row that was used a second before would seem idle for minutes, and a producer's retry could be saved twice. |
| A frame after each silence of 10 s | A log with a frame every 5 s would then hardly age. |
| **That, and any other frame carries its own silence** | No row ages by more than it has been idle. |

The state believes the lesser of the leader's steady clock and the gap between the two dates, so neither can make the age leap by itself. The simulator's ledger counts the same.
`TestAQuietLogAgesInFewFrames` has both kinds of log. A silence counts for at most 42 s, since [a longer one is an outage](../../reviews/full-disks-under-test.md#what-was-found). The cost is one command, `Silence`, and only while somebody waits.
