# The baseline

2027-01-04

Commit `8decea2` is the first that does the main job from start to finish: five processes, real fsync, a client, and a
benchmark whose audit passes. Later versions are measured against it. Nothing in it has been tuned.

One 32-core AMD EPYC virtual machine running the five replicas and the load, with nothing else on it. Its disk took
1.6 to 2.8 GB/s from five direct writers, from run to run, with a 0.24 to 0.39 ms fsync. Three runs of each workload,
shortened, without `retain_mb`. Every audit passed.

| harrowgate.toml, 8 s after 2 s | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| entries a second, of 150,000 offered | 133,865 | 137,781 | 147,875 |
| append p50 | 1.17 s | 687 ms | 429 ms |
| append p99 | 8.29 s | 7.85 s | 5.87 s |
| delivery p99 | 8.95 s | 9.27 s | 7.05 s |
| linearizable read p99 | 465 ms | 455 ms | 559 ms |
| leader: cores, peak memory | 3.2, 1,087 MiB | 3.3, 966 MiB | 4.0, 978 MiB |
| load generator: cores | 12.8 | 11.4 | 12.3 |

| flood.toml, 5 s after 2 s | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| entries a second | 288,610 | 262,208 | 271,346 |
| share of the disk's ceiling in that run | 62% | 86% | 68% |
| append p99 | 345 ms | 136 ms | 274 ms |

So the baseline does not hold Harrowgate's load. It moves twice those bytes from 40 busy connections, which points at
the cost of 5,000 quiet ones, each sending or receiving one small message at a time, and not at the protocol or the disk.

To repeat:

    git checkout 8decea2 && go build -o bin/tideline ./cmd/tideline
    sed -e 's/^seconds = 60/seconds = 8/; s/warmup_seconds = 5/warmup_seconds = 2/; /retain_mb/d' workloads/harrowgate.toml > h.toml
    sed 's/^seconds = 15/seconds = 5/' workloads/flood.toml > f.toml
    bin/tideline bench h.toml && bin/tideline bench f.toml
