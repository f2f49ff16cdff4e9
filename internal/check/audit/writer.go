package audit

import (
	"fmt"
	"iter"
	"time"

	"tideline/internal/core/wire"
)

// AppendID numbers one writer's appends from 0, in the order they began.
type AppendID uint32

// Outcome is how a call ended. Of several calls for one append, the greatest outcome stands.
type Outcome uint8

// The outcomes.
const (
	Refused Outcome = iota
	Unknown
	SavedWithoutIndex
	Saved
)

// Answer is what a call returned. Index and Offset, which describe the first entry, come only with Saved.
type Answer struct {
	Outcome Outcome
	Index   wire.Index
	Offset  wire.Offset
}

// Append is all that is remembered of an append. It has no pointers, so millions cost the garbage collector nothing.
type Append struct {
	Began time.Duration // When its first call began.
	Tried time.Duration // When its latest call began.
	Ended time.Duration // When it was first acknowledged, or else when its latest call ended.

	Index   wire.Index
	Offset  wire.Offset
	Digest  uint64
	Entries uint32
	Open    uint16 // Calls that have not ended.
	Best    Outcome
	Timed   bool // The writer chose its entries' times, so Digest covers them.
}

// Outcome is what the append's calls add up to. A call that never ended counts as unknown.
func (a *Append) Outcome() Outcome {
	if a.Open > 0 {
		return max(a.Best, Unknown)
	}
	return a.Best
}

// Acknowledged reports whether any call was told that the append is saved.
func (a *Append) Acknowledged() bool { return a.Best >= SavedWithoutIndex }

// Terms are the parts of an append that few have.
type Terms struct {
	Conditions []wire.Condition
	Sequence   wire.Sequence
}

// Writer records the appends of one client.
type Writer struct {
	Name string
	// Unordered excuses a writer that has no client ID from keeping its appends in order.
	Unordered bool
	// Blank makes Add write only the stamp, and leave the rest of each value as it is.
	Blank bool

	Pages        [][]Append // In pages, so that growing never stops to copy them all.
	Terms        map[AppendID]Terms
	EarlierCalls []Span // Those of appends that were then retried.
	Broken       *Violation

	seed uint64
	next Stamp
}

const pageAppends = 1024

// Begin starts an append's first call. Add its entries before beginning another.
func (w *Writer) Begin(now time.Duration) AppendID {
	id := AppendID(w.Len())
	if id%pageAppends == 0 {
		w.Pages = append(w.Pages, make([]Append, 0, min(max(id, 8), pageAppends)))
	}
	page := &w.Pages[len(w.Pages)-1]
	*page = append(*page, Append{Began: now, Tried: now, Open: 1})
	w.next.Append = id
	return id
}

// Add makes the record the next entry of the append last begun. It overwrites the value, keeping its length, and
// also the key if the value is shorter than StampBytes. If the first record's Time is 0, the client may choose times.
// Entries must be added in the order in which they are to enter the log.
func (w *Writer) Add(stream string, record *wire.Record, due time.Duration) {
	sent := w.At(w.next.Append)
	w.next.Part, w.next.Due = sent.Entries, due
	w.next.fill(w.seed, record, w.Blank)
	if sent.Entries == 0 {
		sent.Timed = record.Time != 0
	}
	sent.Digest = sent.extend(sent.Digest, contentDigest(stream, record), record.Time)
	sent.Entries++
}

func (a *Append) extend(digest, content uint64, time int64) uint64 {
	if a.Timed {
		content += uint64(time)
	}
	return chain(digest, content)
}

// Require records a condition of the append.
func (w *Writer) Require(id AppendID, condition wire.Condition) {
	terms := w.Terms[id]
	terms.Conditions = append(terms.Conditions, condition)
	w.setTerms(id, terms)
}

// Number records the append's sequence number, if that is known and final. Should the append appear, it must then be
// exactly that far into this writer's appends, even if its outcome is unknown.
func (w *Writer) Number(id AppendID, sequence wire.Sequence) {
	terms := w.Terms[id]
	terms.Sequence = sequence
	w.setTerms(id, terms)
}

func (w *Writer) setTerms(id AppendID, terms Terms) {
	if w.Terms == nil {
		w.Terms = make(map[AppendID]Terms)
	}
	w.Terms[id] = terms
}

// Retry starts another call with the same records, client ID and sequence number, as a restarted client makes.
func (w *Writer) Retry(id AppendID, now time.Duration) {
	sent := w.At(id)
	if sent.Open == 0 && !sent.Acknowledged() {
		w.EarlierCalls = append(w.EarlierCalls, Span{sent.Tried, sent.Ended})
		sent.Tried = now
	}
	sent.Open++
}

// End ends a call. The calls of a client that crashes end as Unknown. The error, a *Violation, is only an early
// warning: the verdict includes it in any case.
func (w *Writer) End(id AppendID, now time.Duration, answer Answer) error {
	sent := w.At(id)
	sent.Open--
	if !sent.Acknowledged() {
		sent.Ended = now
	}
	if answer.Outcome == Saved && sent.Best == Saved && (answer.Index != sent.Index || answer.Offset != sent.Offset) {
		w.Broken = violation(AtMostOnce, "%s was saved at index %d, offset %d, and its retry at index %d, offset %d",
			w.describe(id), sent.Index, sent.Offset, answer.Index, answer.Offset)
		return w.Broken
	}
	if answer.Outcome > sent.Best {
		sent.Best, sent.Index, sent.Offset = answer.Outcome, answer.Index, answer.Offset
	}
	return nil
}

// Len is the number of appends.
func (w *Writer) Len() int {
	if len(w.Pages) == 0 {
		return 0
	}
	return (len(w.Pages)-1)*pageAppends + len(w.Pages[len(w.Pages)-1])
}

// At finds an append. The pointer is good until the next Begin.
func (w *Writer) At(id AppendID) *Append { return &w.Pages[id/pageAppends][id%pageAppends] }

// All visits the appends in order.
func (w *Writer) All() iter.Seq2[AppendID, *Append] {
	return func(visit func(AppendID, *Append) bool) {
		for id := range AppendID(w.Len()) {
			if !visit(id, w.At(id)) {
				return
			}
		}
	}
}

func (w *Writer) describe(id AppendID) string { return fmt.Sprintf("append %d of %s", id, w.Name) }
