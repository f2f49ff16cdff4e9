# A window for each client's appends

2027-01-04

## The problem

After a majority lost power under 100,000 appends a second, the audit saw three of 225 steady writers get nothing saved
for 5.1 to 6.4 s while the others were served (first-audit.md, finding 1). The leader already served connections in turn,
so the trouble had to lie before its queue.

We made it happen on one machine. In a private network namespace, `tc` held what clients send to 64 Mbit/s, behind a
2 MB queue. `assay record` offered 6,000 appends a second from 100 writers, and three replicas were killed for 8 s.
A temporary print in `Caller.lose` and `Caller.loseRoute` counted what the clients gave up. Each row is one run, on a
busy 32-core VM.

| client | gaps over 5 s | longest | hang-ups | tries given up | packets dropped |
| --- | --- | --- | --- | --- | --- |
| as audited (442d2c3) | 39 | 9.4 s | 357 | 552,000 | 67,000 |
| going round a silent leader (4ad531c) | 0 | 2.2 s | 6 | 1,642,000 | 98,500 |
| that, and a window from 32 KiB | 0 | 1.9 s | 0 | 72,000 | 13,400 |
| that, and a window from 8 KiB | 0 | 1.4 s | 0 | 7,400 | 1,600 |
| the same, tolerating 200 ms and not 100 (chosen) | 0 | 1.6 s | 0 | 33,500 | 4,600 |

Both of the audit's guesses were there, and they feed each other. Every writer sends its whole backlog, the shared
queue overflows, and some connections back off. Their pings wait behind their appends, so after 2 s they hang up and
send it all again. Going round a silent leader hid the gaps here, but tripled the waste.

## What we chose

- **A window in bytes** (internal/core/caller/window.go). It starts at 8 KiB on each new route, doubles while it holds
  something back and answers are prompt, and halves while they take 200 ms longer than the quickest. It keeps what it has
  earned while idle, so a client pays for the start once. It goes by delay because TCP hides loss from it.
- **An append that has used up its time in the backlog is refused.** Otherwise a backlog as long as the timeout sends
  every append just too late, and all are saved but reported unknown, as in the audit's first round.
- **A client tries a new leader before it forwards.** It used to count the outage itself as time in which the leader was
  out of reach, and did not even dial an address that had just been refusing. So after a power loss the backlogs went
  through the followers, which concluded that clients could not reach the leader (finding 5).

## What we did not choose

- A longer wait before hanging up leaves the flood in place, and a dead leader is noticed later.
- A fixed cap is either too small for one fast client or too large for 300.
- A tolerance of 100 ms. On the busy VM a shortened `flood.toml` waits about 110 ms, and in three pairs of runs it was 3 to
  17% slower than with no window. One client with 4,000 in flight showed no clear difference. With 200 ms, three pairs
  gave 230, 264 and 252 thousand a second against 280, 267 and 251: no clear difference, but too noisy to rule out a small one.

On real VMs the audit's round then passed, with a longest gap of 3.8 s (first-audit.md, "The developers' repeat").

## What can find it again

The scripts `window.txt` and `after_an_outage.txt` in internal/core/caller/testdata pin each rule. The simulator's clients
start from windows as small as 256 bytes, so it checks that the window is safe and never sticks. It cannot find the
starvation itself, which takes a queue that many connections share and overflow, TCP's back-off, and megabytes of backlog
in each of a hundred clients.

## Later: the least window is too small when the leader is slow

Under the race detector on a busy machine, `TestReplaceEveryMember` once found that appends resumed only after 7.7 s. The
nodes' logs show a handover of 10 ms, and then no election and no warning. They do not show what the clients did, so the
cause below is inferred: it gives the same symptom.

The first guess was a write lost in the handover, but 60 repeats of that replacement all resumed within a second. The
symptom came back with slow disks, and with too few cores. A temporary print showed each writer with 64 appends queued and
5 to 8 in flight, and answers that took 0.6 to 1.5 s. The delay was not of the client's making, but it held the window at
its least. Appends were being saved all along, and a new one waited about ten round trips behind the backlog.

Each cell is the time until all six writers had saved a new append, after the leader was replaced. The machine was shared,
and the cores were not reserved, so the last column is rough.

| client | the old members' disks slowed by 300 ms | eight clusters on three cores, longest |
| --- | --- | --- |
| from 8 KiB | 6.1 to 8.6 s (4 times) | 4.7 s, and 24 s in another run |
| from 8 KiB, and accepting a longer path 16 times sooner | 2.4 to 6.8 s (6) | 7.6 s |
| from 32 KiB | 1.8 to 3.0 s (6) | 4.5 s |

A least window of 32 KiB has a price, shown in the first table: behind a congested link it gave up more tries. With it
`slow-proxy-after-an-outage` failed 2 of 41 seeds.

Each result says how long the write spent at the leader, so we also tried 32 KiB only when that explains the delay ("Let a client keep more
in flight when it is the leader that is slow"). A script of a backlog of 65 appends then saved them all in 5 s, where it had saved 30, and the scenarios
passed. But `--kafka` seed 897 failed, which we did not explain, and a review found that nothing tested the new window's upper bound. Neither change was kept that day.

2027-01-05. The failing seed's shrunken plan fails without the change too, so that fault is older. The second change is now in, with a
script for its upper bound (`window.txt`). It does nothing for a starved client or proxy.
