# Seeds a second, not events a second

2027-01-04

## The problem

A million seeds had to fit in half an hour of about 200 cores, which is three seeds a core-second. A full machine did
one: about 115,000 events a seed, at 100,000 to 130,000 events a second on each core.

## What was tried

The profile is flat, and two thirds of it is production code, so no one function was worth much. The shape of a run was.

| where a seed's events went | before | after |
| --- | ---: | ---: |
| faults | 82,000 | 64,000 |
| waiting for the scrub | 6,000 | 7,000 |
| reading every copy back | 23,000 | 8,000 |

- **Shorter runs.** Seven seeds in ten have one round of faults, where a third did. Snapshots, fills and rehearsals all
  cost more as the log grows.
- **The final reads** used the seed's own credit, which may be 256 bytes. They now have 32 KiB. Other readers still try
  tiny credits.
- **Scrub and archive jobs read into memory that is used again.** Reads were over 40 percent of all bytes allocated, and
  these were half of them. Other jobs keep what they read.
- **The collector.** The same 480 seeds on all of a 32-core VM, once each:

  | | events a core-second | time in the kernel | memory |
  | --- | ---: | ---: | ---: |
  | at 1,200 percent, as it was | 132,000 | 23% | 7.7 GB |
  | a fixed allowance of 48 MiB a worker (chosen) | 151,000 | 14% | 3.1 GB |
  | off, with a limit of 4 GB | 161,000 | 15% | 4.0 GB |
  | a process for each core, each with that allowance | 208,000 | 5% | |

  The limit was as good, but would thrash on a run that keeps more. Separate processes win because threads share the
  allocator's lists and hand each other cold memory. That takes only a range of seeds for each and `tideline sim sum`,
  so the command does not do it itself. On an 8-core VM it gave 278,000 against 239,000.
- **Profile-guided builds** gave 4 percent on one machine and lost 6 on the other. Not kept.

An 8-core VM then swept 14,000 seeds of 74,000 events in 386 s: 4.5 seeds a core-second.

## Wrong guesses

- That the slowest planted bugs needed many seeds. They waited for cores, and each batch of seeds for its longest.
