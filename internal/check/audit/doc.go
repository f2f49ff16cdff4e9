// Package audit checks what clients saw against what the log promises. The simulator and the benchmark share it.
//
// An audit has two halves. While a run lasts, each machine's clients write a [History]:
//
//	history := audit.NewHistory(seed, 0)
//	writer := history.Writer("billing")
//	id := writer.Begin(now)
//	record := wire.Record{Value: make([]byte, 100)}
//	writer.Add("invoices", &record, now) // Fills the value. Now send it.
//	writer.End(id, later, audit.Answer{Outcome: audit.Saved, Index: 7, Offset: 2})
//
//	read := history.Read("ledger", []string{"invoices"}, 0)
//	read.Deliver(&entry)
//
// Afterwards a [Checker] takes the histories and is shown the final log, once, from start to end:
//
//	checker := audit.NewChecker(audit.Scope{}, history)
//	checker.Next(&entry) // For every entry.
//	verdict := checker.Finish(copies...)
//
// Three ideas keep that cheap enough for hundreds of millions of entries. Every entry begins with a [Stamp] that
// names its append, so nothing is searched for. An append or a read is remembered as a digest, whatever its length.
// And since answers carry indexes, the one possible order is known, so linearizability is a single pass.
//
// Mistakes are reported as early as they can be known: by [Writer.End] and [Read.Deliver] when one client contradicts
// itself, by [Checker.Next] at the entry that breaks a promise, and by [Checker.Finish] for what never appeared.
//
// Nothing here has a lock, a clock or any knowledge of how replicas work. A Writer or Read belongs to one goroutine
// at a time and shares nothing with the others; only the methods of History need to be taken in turns. Times are
// compared only within one History, so the clocks of different machines need not agree.
package audit
