# The audit is one pass over the log

2027-01-04

**The problem.** One checker has to serve the simulator (millions of tiny histories) and real runs: `catchup.toml`
appends 155 million entries of 24 bytes, and `harrowgate.toml` makes 75 million deliveries to 3,000 readers.

**Options.** The first two were ruled out by arithmetic, and not built.

- *Keep every entry and delivery, and search for an order* with porcupine. The search is exponential in the number of
  concurrent calls, and a flood has 20,000.
- *Keep the final log in memory,* with a digest and an owner for each entry. At 20 bytes each that is 3 GB for
  `catchup.toml`, on the machine that is being measured.
- *Stream the final log past the history.* Each entry carries a stamp that names its append. An append is one 56-byte
  record and a read is two numbers, whatever their lengths. Memory grows with appends and reads, not with entries.

**Why the last is enough.** Answers carry indexes and entries name themselves, so there is only one candidate order.
That order respects real time if nothing in it ended before something earlier in it began, which needs only a running
maximum. A reader's digest is a sum over entries that covers each one's index, so the digest that it *should* have is
the difference between the log's running sums at the two ends of its range. The ends are sorted beforehand. Times are
compared only within one machine's history, so merged histories need no common clock.

Since that is an argument and not a search, porcupine checks it: the two agree on 3,000 random histories, two thirds
of them with a chance of lies (`go test ./internal/check/audit -run Porcupine`).

**Cost.** `go test ./internal/check/audit -run - -bench Entry -benchtime 150000000x` gave 227 ns for making a 24-byte entry
twice, delivering it and checking it, with no allocation for each entry, on a 32-core VM that had other work.

**What it gives up.** A digest says that a reader saw something else, not which entry. Gaps and repeats are pinned down
anyway, because each reader checks its indexes and offsets as it goes. Entries under 16 bytes carry the rest of the
stamp in their key. Matching them by content instead would be ambiguous for one-byte entries.
