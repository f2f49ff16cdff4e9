# A window for each client's appends

2027-01-04

## The problem

After a majority lost power under 100,000 appends a second, the audit saw three of 225 steady writers get nothing saved
for 5.1 to 6.4 s while the others were served (docs/first-audit.md, finding 1). The leader already served connections in turn,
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

- **A window in bytes** (internal/caller/window.go). It starts at 8 KiB on each new route, doubles while it holds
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

On real VMs the audit's round then passed, with a longest gap of 3.8 s (docs/first-audit.md, "The developers' repeat").

## What can find it again

The scripts `window.txt` and `after_an_outage.txt` in internal/caller/testdata pin each rule. The simulator's clients
start from windows as small as 256 bytes, so it checks that the window is safe and never sticks. It cannot find the
starvation itself, which takes a queue that many connections share and overflow, TCP's back-off, and megabytes of backlog
in each of a hundred clients.
