# Proxies made one machine slower

2027-01-04. What came of it is in [leader-or-proxy.md](../decisions/writes/leader-or-proxy.md).

## The problem

One machine and five are meant to share their defaults, and one machine is meant to be no worse than `a6f969f`. It is much worse. We found that late,
since we had measured the new write path on separate machines and in the simulator, which gives each replica cores of its own.

## What each part costs

harrowgate.toml for 6 s on a shared 32-core VM, with timing hooks and one switch at a time. Each cell is a run's append p50 and p99 in ms. Runs in
which the host withheld much processor time are marked with a star.

| | at `8fd063a` | at `3a41c0c` |
| --- | --- | --- |
| `a6f969f`, in the same turns | 7.5, 20\*; 5.8, 18; 5.9, 12 | 23, 74\* |
| the defaults | 75, 682\*; 21, 65 | 156, 1,770\*; 28, 136 |
| 30 ms between messages to a reader, not 18 | 21, 79; 16, 71 | |
| that, and no gathering | 24, 87 | |
| that rest of 30 ms, and no copies (the star) | 11, 36 | |
| readers never compare nodes | | 105, 506\*; 17, 97 |
| writers never compare nodes | | 85, 213\*; 16, 54 |
| neither does | 15, 43 (with 30 ms) | 24, 82; 15, 44; 13, 66 (with 30 ms) |
| neither does, and writers use the leader | 7.0, 20; 7.3, 21 (with 30 ms) | 8.5, 29 |
| writers begin at the leader, but may move | | 19, 90 (with 30 ms) |

So there are two causes, and each about doubles the latency.

1. **Writers compare nodes when all are equally busy.** Each node took 60 to 600 new connections a second. A client compares its own latency, which includes its
   own lateness and the node's pollers, with another node's report, which includes neither. So another node always looks a little faster. This probably costs
   separate machines too: there 5,000 clients held about 11,000 connections.
2. **A write waits behind readers at a follower.** At a proxy a write took 16 ms from the session to its result, and its bundle's round trip was 5. The leader has
   no readers, and half a follower's load.

## What did not help

- No pollers at the server: p99 of 517 to 2,810. Twelve pollers in place of six: 216 to 424. The defaults in the same turns had 174 to 883.
- Holding 800 MiB of heap again: 133 to 227, against 111 and 277. A third run without it had 2,040. That was the first on a new VM, so the held heap may still help there.
- A profile shows no one cost of the copies on the replica's thread. SHA-256 is about 4% of a node.

## What was rejected

Sending all writers to the leader when the peers are on loopback would restore the figure. It is `spare_leader` under another name, and the one-machine benchmark
and tests would no longer run the path that production runs.

## To try next

Compare a node's report with the present node's report, so that both leave out the same things. And give the leader a share of the clients that follows its spare capacity.
