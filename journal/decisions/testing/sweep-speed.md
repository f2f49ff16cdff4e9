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
  allocator's lists and hand each other cold memory. On an 8-core VM they gave 278,000 against 239,000. At first that was left to a script.
- **Profile-guided builds** gave 4 percent on one machine and lost 6 on the other. Not kept.

An 8-core VM then swept 14,000 seeds of 74,000 events in 386 s: 4.5 seeds a core-second.

## A second try, with every trace kept as it was

A seed still cost half a core-second on a full 32-core VM. The aim was half of that, with the same trace hash.
`tideline sim --seeds 1..400`, three times each in turn, on an otherwise idle machine:

| | core-seconds | of those, in the kernel | seconds | events a core-second |
| --- | --- | --- | --- | ---: |
| threads (`ee37135`) | 204, 202, 201 | 27, 24, 25 | 9.3, 9.3, 9.6 | 182,000 |
| processes, and the disk's changes (`f923269`) | 132, 141, 130 | 8, 8, 8 | 7.3, 6.8, 7.2 | 275,000 |

**That is 1.5 times, not 2.** So short a sweep ends by waiting for its longest seed, which can take 6 s.

- **The command now starts a process for each worker,** and hands it plans through a pipe. That is nearly all of the gain.
  It also makes a stack overflow fail one seed instead of the sweep, and lets a seed that loops be killed.
- **Less memory traffic in the disk model:** a rehearsal's copy takes one allocation for its files, a search starts from
  the end of a file, and fills read into memory that is used again. It allocates 7 percent fewer bytes. One run on all
  cores gained 4 percent, which is about the noise.

Charging the runtime's work to whoever called it, the profile of one process is: the codec 22 percent, the disk model 22,
the rest of the production code 26, time and the network 8, and the ledger, conduct and the audit together 5. Checksums
are 3 percent, the trace hash 1, and porcupine too little to show. No function has over 5. A seed allocates about 150 MB
in 750,000 pieces, and much of the time is misses in the cache. So there is no factor of two in the simulator's own code:
it would have to come from the codec, or from shorter runs.

| not kept | core-seconds, against the same seeds without it | why not |
| --- | --- | --- |
| huge pages | 142 in the program against 150 to 182, but 139 in the kernel against 9 | Their first touch is that slow on this VM. A sweep of hours might gain a little. |
| an allowance of 150 MiB, or of 16, for 48 | 179 and 192, against 184 | Within the noise, for three times the memory. |
| a profile-guided build | 128 and 112, against 126, 129 and 130 | Not repeatable. |
| `GOEXPERIMENT=nogreenteagc` | 131 and 130, against the same | Nothing. |
| `GOEXPERIMENT=sizespecializedmalloc` | 129, against the same | Nothing. |

## Wrong guesses

- That three build options each gave 16 percent. They did against one run of the plain build, which was the slow one.
- That the slowest planted bugs needed many seeds. They waited for cores, and each batch of seeds for its longest.

## A third try, for a check of 20 minutes

2027-01-10. A plain seed now costs 1.8 core-seconds on a busy machine, and a Kafka seed 4.3: 640,000 events, and 1 GB allocated in 5 million pieces. The 3,264 Kafka seeds are two fifths of [the whole check](one-queue.md).
To end in 20 minutes, that must lose a quarter of its work. `BenchmarkSeeds` gives the profile.

| share of a Kafka seed | |
| --- | --- |
| The replicas' own `Flush` and `Step` | 34% |
| Their jobs on the modelled disks, and the clients | about 30% |
| Rehearsals of recovery | 11% |
| The checks after each round | 8% |
| The network, with its coding | 6% |
| Allocation and collection, which overlap the rows above | about 22% |

No function has over 3.2% by itself. The variants ran at the same time on one core, on Kafka seeds 1 to 6, and gave the same trace hash.

| | core-seconds, beside the plain build's | |
| --- | --- | --- |
| A directory as a sorted slice, which a rehearsal copies and lists with no map and no sort; no parse errors for names that cannot match; no tables for an empty index | **41.2, against 44.6** | kept |
| A build guided by those seeds' own profile | 52.3, against 50.6 | no gain |
| An allowance of 200 MiB of garbage, for 48 | 50.6, against 50.6 | no gain |

**A wrong guess, again:** on separate cores of a busy machine the larger allowance first seemed to gain 13%, and the guided build to lose 14. That was their neighbours' load.

So tuning gives 7%, and what is left is a percent at a time. Were the checks and the rehearsals free, a seed would still cost four fifths of what it does.
The rest must come from the core doing less for each append, as with fewer seals, or from fewer events in a seed, which would make the check less strict.
