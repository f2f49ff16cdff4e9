// Package history is what clients sent and got back, as files. It knows nothing of Tideline's code.
//
// A history is a directory. Each writer has one file of Appends, and each reader one file of Reads. The files of
// several machines are joined by copying them into one directory.
package history

import "time"

// Instant is Unix time in microseconds.
type Instant int64

var origin = time.Now()

// Now follows the monotonic clock, so it never goes back within one process.
func Now() Instant { return Instant(origin.Add(time.Since(origin)).UnixMicro()) }

// Add is the instant that comes this much later.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d.Microseconds()) }

// Sub is the time since an earlier instant.
func (i Instant) Sub(earlier Instant) time.Duration {
	return time.Duration(i-earlier) * time.Microsecond
}

func (i Instant) String() string { return time.UnixMicro(int64(i)).UTC().Format("15:04:05.000") }

// Name identifies one append, over all of its retries. Every entry's value carries it.
type Name struct{ Writer, Serial uint32 }

// Door is the protocol that a call went through.
type Door uint8

// The doors. Kafka's never tells both numbers of an entry. Its receipts have no index. Its reads of everything have no
// offsets, and its reads of one stream give offsets wherever the others give indexes.
const (
	Native Door = iota
	HTTP
	Kafka
)

func (d Door) String() string { return [...]string{"native", "http", "kafka"}[d] }

// Outcome is how a call ended.
type Outcome uint8

// The outcomes.
const (
	Saved     Outcome = iota
	Forgotten         // Saved, but too long ago for the log to say where.
	Refused
	Unknown
	Denied // The log said that this sequence number or committed offset was never saved, after it had said that it was.
)

// Kind is what else is expected of an append.
type Kind uint8

// The kinds.
const (
	Steady          Kind = iota // Its writer never stops trying and waits long, so a gap in its successes is a pause.
	Hasty                       // Its timeout is short.
	Retried                     // It may be called many times under one sequence number.
	Conditional                 // It may be saved only at the offset Condition.
	Forbidden                   // It skips a sequence number or uses a retired ID, so it may never be saved.
	CommittedOffset             // A Kafka group's committed offset, which takes no index, was asked for again.
)

// Append is one call.
type Append struct {
	Name
	Machine       uint32 // Whose clock timed it.
	Door          Door
	Kind          Kind
	Outcome       Outcome
	Parts         uint8 // How many entries it has.
	Began, Ended  Instant
	Index, Offset uint64 // From the receipt.
	Condition     uint64
}

// Entry is one entry as a reader got it.
type Entry struct {
	Name
	Index, Offset uint64
	Stream        uint16
	Part          uint8
	Intact        bool // Its stream, key, header and value are what a writer would have sent under that name.
}

// Everything is the stream of a read that names none.
const Everything = 1<<16 - 1

// Read is one read, or with no entries and From equal to Position, one question about the log's end.
type Read struct {
	Machine      uint32
	Door         Door
	Replica      uint32 // Zero unless it asked for one replica's own copy.
	Stream       uint16
	Linearizable bool
	Finished     bool // It was told that it had reached the log's end.
	Began        Instant
	From         uint64
	Position     uint64 // It claims to hold every matching entry from From up to here.
	Entries      []Entry
}
