# One goroutine owns the replica, and every queue around it is bounded

2027-01-04

**Problem.** The replica is single-threaded and must never wait for a socket or a disk. Thousands of clients talk to it,
and any of them may flood it, stop reading, or announce a 16 MiB message and never send it.

**What was built.** Connection goroutines decode, check and encode. They hand batches to the replica's goroutine through
three queues (control and finished jobs, peers' data, clients), and one turn takes at most 1,024 client events.

| what can grow | what bounds it |
| --- | --- |
| writes awaiting a result | the connection is not read beyond 8 MiB of its own or 64 MiB in all, though one under 16 KiB never waits for others |
| replies that a client does not read | not read beyond 2 MiB, and closed beyond 64 MiB, or beyond 2 MiB once all hold 512 MiB |
| large messages that are still arriving | memory grows only as bytes come, and beyond 128 MiB they finish one at a time |
| envelopes for a peer | dropped when the lane is full, or when a dial fails |

**Options weighed, by argument and not by measurement.**

- *Reserve a message's memory from its header.* Eight connections that send only a header would then block every large
  append. Growing as bytes arrive costs an extra copy of about a third of a large message.
- *Free a write's share when its reply is sent.* A few clients that never read would then hold the whole share. It is
  freed when the result is made, and unread replies are counted apart.
- *Count forwarded writes.* They can be lost without a reply, so the count would never fall. They are bounded by the
  lane to the leader and by the leader's own queue.
- *Decode in place in a shared buffer.* It saves a copy, but one small message that is kept pins the whole buffer, and
  the counts above would be wrong.

**Measured** with `go test -bench . -benchmem -cpu 8 -benchtime 2000000x ./internal/server/api/native`, once, on a 32-core VM
that others were using lightly. The callers share those 8 cores, and a stand-in answers at once.

| shape | appends of 1 KiB a second |
| --- | --- |
| 64 connections, 64 appends to a write | 786,000 |
| 5,000 connections, one append to a write | 123,000 |

An idle connection cost 12 KB, counting both of its ends. In the second shape 54% of the CPU was inside system calls,
two thirds of that in `write`, and handing replies over on the replica's goroutine was 4%.

**A wrong guess.** Allocations (13 for each append, at both ends together) were expected to matter most. They were a tenth of
the profile. With many small connections the cost is the number of socket writes, so that is what to reduce next.

*Later:* pollers took over the quiet connections ([many-connections.md](many-connections.md)), and replies left the
replica's goroutine ([the-one-thread.md](the-one-thread.md)).
