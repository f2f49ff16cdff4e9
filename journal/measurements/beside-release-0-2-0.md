# Beside release 0.2.0, in turn

**Current.** The plain load is no slower than in 0.2.0, and its median is 0.4 to 0.7 ms lower. Kafka's is about the same. **With TLS the p99 is worse, and the cause was not found.**

2027-01-10. One minute had given [8.2 / 22.4](a-round-of-small-gains.md#as-landed), with no old build beside it, so a regression was suspected. Waits are append p50 / p99 in ms, and in brackets are the cores that the host withheld.
Five replicas and the load shared a 32-vCPU EPYC VM, with the data on tmpfs and `--sync-ms 2`. Each section is another VM. 0.2.0 is `1deff116`. Each build has its own generator. Every run with a median passed its audit.

## A whole minute

On a fresh VM. `883c0021` went first. The floor ran once, for 5 s after the first run, and had 4.3 / 5.2 on 6.7 cores.

| | append | replicas' cores |
| --- | --- | --- |
| `883c0021` | 11.54 / 296 (4.1); 6.33 / 10.7 (0.0); 5.95 / 9.4 (0.0) | 14.0; 13.7; 14.1 |
| 0.2.0 | 8.13 / 33.2 (1.4); 6.69 / 10.7 (0.1); 6.70 / 10.8 (0.1) | 13.7; 14.0; 14.1 |

Each build's first run was by far its worst. The first touch of the VM's memory is the likely cause, of the 22.4 too, but that was not isolated. 0.2.0 has not run first on a fresh VM beside this code.

## Runs of 10 s, after 3 of warming up

On touched memory, as are the rest.

| | plain | TLS | TLS's delivery p99 |
| --- | --- | --- | --- |
| 0.2.0 | 7.86 / 14.0 (0.4); 7.07 / 11.9 (0.2); 7.67 / 13.9 (0.0) | 15.8 / 58 (0.7); 11.1 / 27 (0.1); 11.9 / 26 (0.4) | 84; 46; 47 |
| `97fec881` | | 12.9 / 30 (0.3); 11.8 / 26 (0.3); 21.9 / 61 (1.2) | 50; 47; 90 |
| `691ec95d` | 6.70 / 11.6 (0.2); 6.43 / 10.8 (0.1); 7.07 / 13.5 (0.5) | 10.8 / 62 (0.1); 9.5 / 44 (0.1); 21.1 / 88 (0.2) | 220; 157; 220 |

## Runs of 12 s, after 5

| | TLS | Kafka |
| --- | --- | --- |
| 0.2.0 | 13.4 / 230 (0.6); 14.5 / 37 (0.2); 10.7 / 23 (0.1) | 10.0 / 24 (0.0); 13.3 / 37 (0.2); 10.9 / 27 (0.1) |
| `fc521d2c` | 25.6 / 90 (2.3); 14.8 / 65 (0.8); 9.6 / 35 (0.1) | 15.4 / 47 (1.6); 10.2 / 28 (0.1); 10.1 / 27 (0.1) |

## The search for TLS's cause

With at most 0.2 cores withheld, the p99 is 35 to 88 against 0.2.0's 23 to 37. `97fec881` is like 0.2.0, so the cause probably follows it. Most seconds are as good as before, but about one in four has twice the p99.

**A wrong guess:** that the archive's calls crowd the readers' threads, since both now keep to one half of the cores. [A throwaway build](beside-release-0-2-0.patch) switched the small gains off in spells of 3 s, in three runs with no audit.
The first second of each spell was dropped, which left twelve for each row.

| switched off | seconds whose append p99 was 39 or more | the worst |
| --- | --- | --- |
| nothing | 2 | 55 |
| patient jobs keep to half of the cores | 1 | 43 |
| that, and the archive's calls are patient | 1 | 42 |
| the turn spins | 1 | 39 |
| the turn reads acknowledgements | 2 | 58 |
| fewer acknowledgements | 4 | 111 |
| all five | 2 | 70 |

So none of them is the cause. With Kafka every second had 17 to 31, with the archive's changes or all five off, or none.

Left are the build's profile, the generator's huge pages, the pooled coder and the changes to replays. The period suggests a collection. A trial of the first two met a host that withheld 8 to 22 cores, where every build fell seconds behind, and it shows nothing.

## Not run

`122d1224` and the first version beside this code, replays, `make turnover`, the reads that look back, and the other languages' clients.
