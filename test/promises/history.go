package main

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Time counts from the start of a round, on one monotonic clock.
type Time = time.Duration

const forever Time = math.MaxInt64 / 2

// History is all that a round's clients sent and got back, and what was done to the nodes. The judge sees nothing else.
type History struct {
	Round   string
	Seed    uint64
	Began   time.Time
	Appends []*Append // By ID.
	Reads   []*Read
	Asks    []*Ask
	Commits []*Commit
	Spans   []*Span
	Terms   []Term
	Probes  []Probe
	Final   []Seen
	Trail   []Event           // The audit trail, which has the indexes that Final lacks.
	NoFinal bool              // No replica would give the final log.
	Steady  map[string]string // The writers that P5 covers, with the narrowing that admits their pauses, if any.
	Faults  map[string]int
	Notes   []string
	Fork    string // In a round that courts a fork: "holder", "unwinnable", "strict" or "mark".
	Noticed bool   // The rollback in that round was noticed after all, so the round shows less.

	// Of a cluster that ran elsewhere.
	Hosts  map[int]string // By node.
	Splits []Split

	Topics     *TopicRecord
	Bank       *Ledger
	Parcels    []*Parcel
	RestoredAt Time // When every disk was lost, or 0.
	Grants     []*Grant
	Store      *Store
	Handshakes []Handshakes
	Peaks      []Peak
	Replays    []Replay
	Unfinished bool // Some step could not be staged.

	mu    sync.Mutex
	known atomic.Int64 // The log is known to be this long. It only guides readers to the tail.
}

type Outcome uint8

const (
	Unknown Outcome = iota
	Saved
	Refused
	Muddled // Neither or both.
)

// Append is one set of entries, which may be sent by several calls.
type Append struct {
	ID      int
	Writer  string
	Streams []string // One for each entry.
	Size    int
	Stamp   int64 // The entries' time. Zero means that they have only a value.
	If      []Condition
	Client  string // With Seq, if the writer numbers its appends itself.
	Seq     uint64
	Lane    string // Saved appends of one lane must be in the log in the order of their IDs.
	Twin    string // "numbered" or "unnumbered", if another writer uses its client ID.
	Forbid  string // The promise that is broken if it is saved.
	Calls   []*Call
}

type Condition struct {
	Stream string
	Next   int64
}

type Call struct {
	Door                string
	Node                int
	Begin, End, Timeout Time
	Outcome             Outcome
	Status              int // At the HTTP door.
	Reason, Detail      string
	Index, Offset       int64     // -1 if not given.
	Failed              Condition // The true length, with condition_failed.
}

// Seen is one entry as a reader got it.
type Seen struct {
	Index, Offset int32 // -1 if the door does not say.
	Append        int32
	At            int32 // In milliseconds, rounded up.
	Part          int16
	Stream        int8
	Bad           bool // Its bytes are not what any writer makes.
}

// finalEnd is the index after the final log's last, which the audit trail's events count toward.
func (h *History) finalEnd() int { return len(h.Final) + len(h.Trail) }

// finalBefore is how many of Final's entries lie before an index.
func (h *History) finalBefore(index int) int {
	return sort.Search(len(h.Final), func(i int) bool { return int(h.Final[i].Index) >= index })
}

// Event is where an entry of the audit trail is, and its time.
type Event struct{ Index, Time int64 }

type Read struct {
	Who, Door    string
	Node         int // Zero if the client chose.
	Begin, End   Time
	Streams      []string
	Start        string // "index", "offset", "time", or "any" for wherever its first entry is.
	From, Until  int64
	Place        int64 // If not 0, what it sent in place of its time: the Next of an empty read from that time.
	Limit        int
	Linearizable bool
	Follow       bool
	Whole        bool  // It ended as a complete answer does.
	Next, LogEnd int64 // -1 if not given.
	Reason       string
	Entries      []Seen
}

// firstDatedPlace is the least Next that stands for a time, and not for an index.
const firstDatedPlace = 1 << 52

func (r *Read) awaitsItsTime() bool { return r.Start == "time" && r.Whole && len(r.Entries) == 0 }

// Ask is an answered question: "end", "stream-end", "last-sequence" or "group-offset".
type Ask struct {
	Kind, Door, Name string
	Node             int
	Begin, End       Time
	Value            int64
	Ends             []Condition // With "end", some streams' lengths at the same instant.
}

// Commit is a Kafka group's offset, under the name "group stream".
type Commit struct {
	Name       string
	Begin, End Time
	Value      int64
	Confirmed  bool
}

// Span is a stretch of time in which something held:
//
//	life         the node's process was running
//	unsound      the node could not count toward the majority of P5
//	void         P5 was not owed at all
//	no-majority  nothing could be saved; Note names the promise
//	steady       only followers were troubled (P23)
//	slow         one machine was slow (P24)
//	sluggish     every disk was slow alike (P81)
//	abuse        a hostile client was at work (P38)
//	gentle       only handovers and orderly restarts (P25)
//	stall        the recorder itself did not run, so no time limit is applied
//	load         the writers were writing
type Span struct {
	Kind, Note string
	Node       int
	From, To   Time
}

// Split is a time in which some nodes reached only each other, and the clients.
type Split struct {
	Nodes    []int
	From, To Time
}

func (s Split) divides(ids []int) bool {
	isInside := func(id int) bool { return slices.Contains(s.Nodes, id) }
	return slices.ContainsFunc(ids, func(id int) bool { return isInside(id) != isInside(ids[0]) })
}

// Term is the first sight of a leader in a term.
type Term struct {
	At   Time
	Term uint64
	Node int
}

// Peak is the most memory that a replica has had.
type Peak struct{ Node, MiB int }

// Replay has the digests of two traces of one simulated run.
type Replay struct {
	Command string
	Digests [2]string
}

// Probe is a direct observation for or against a promise.
type Probe struct {
	Promise, What string
	Held          bool
}

func (h *History) now() Time { return time.Since(h.Began) }

func record[T any](h *History, list *[]T, item T) T {
	h.mu.Lock()
	defer h.mu.Unlock()
	*list = append(*list, item)
	return item
}

func (h *History) note(format string, args ...any) {
	line := fmt.Sprintf("%7.3f ", h.now().Seconds()) + fmt.Sprintf(format, args...)
	if record(h, &h.Notes, line); options.verbose {
		fmt.Println("   ", line)
	}
}

func (h *History) fault(kind string, nodes ...*node) {
	h.note("%s %v", kind, nodes)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.Faults[kind]++
}

func (h *History) probe(promise string, held bool, format string, args ...any) bool {
	record(h, &h.Probes, Probe{promise, fmt.Sprintf("at %.1f s: ", h.now().Seconds()) + fmt.Sprintf(format, args...), held})
	return held
}

// span opens one, and returns what closes it.
func (h *History) span(kind string, node int, note string) func() {
	s := record(h, &h.Spans, &Span{kind, note, node, h.now(), forever})
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		s.To = min(s.To, h.now())
	}
}

// owedFromNow is for a round that adds steady writers before its first fault. Nothing was owed to them until they began.
func (h *History) owedFromNow() { record(h, &h.Spans, &Span{Kind: "void", To: h.now()}) }

func (h *History) newAppend(writer string, size int, streams ...string) *Append {
	h.mu.Lock()
	defer h.mu.Unlock()
	a := &Append{ID: len(h.Appends), Writer: writer, Streams: streams, Size: size, Stamp: time.Now().UnixMilli()}
	h.Appends = append(h.Appends, a)
	return a
}

func (h *History) call(a *Append, door string, node int, timeout Time) *Call {
	c := &Call{Door: door, Node: node, Begin: h.now(), End: forever, Timeout: timeout, Index: -1, Offset: -1}
	return record(h, &a.Calls, c)
}

func (h *History) ended(c *Call) *Call {
	c.End = h.now()
	for old := h.known.Load(); c.Outcome == Saved && c.Index >= old && !h.known.CompareAndSwap(old, c.Index+1); {
		old = h.known.Load()
	}
	return c
}

var (
	plainStreams = []string{"s0", "s1", "s2", "s3", "s4", "s5"}
	kafkaStreams = []string{"k", "k#1", "k#2"}
	allStreams   = slices.Concat(plainStreams, kafkaStreams, []string{"c0", "c1", "rare", "again", "bulk"})
)

func streamID(name string) int8 { return int8(slices.Index(allStreams, name)) }

// Every byte of an entry follows from the first few, so a reader can check it alone.
const bulkBytes = 1 << 15

var text, plainText = func() []byte {
	random, b := rand.New(rand.NewPCG(1, 2)), make([]byte, 2*bulkBytes)
	for i := range b {
		b[i] = 'a' + byte(random.IntN(26))
	}
	return b
}(), bytes.Repeat([]byte("x"), 2<<20)

func filler(id, part, size int) []byte {
	if size >= bulkBytes {
		return plainText[:size]
	}
	return text[(id*31+part*7)%bulkBytes:][:size]
}

// extras are an entry's key, and the value of its header "part". Either may be absent.
func extras(id, part int, stamp int64) (key, header []byte) {
	if stamp != 0 && id%3 != 0 {
		key = strconv.AppendInt([]byte("key"), int64(id), 10)
	}
	if stamp != 0 && id%2 != 0 {
		header = strconv.AppendInt(nil, int64(part), 10)
	}
	return key, header
}

func (a *Append) entry(part int) (key, value, header []byte) {
	key, header = extras(a.ID, part, a.Stamp)
	return key, append(fmt.Appendf(nil, "%d.%d.%d.%d.", a.ID, part, a.Size, a.Stamp), filler(a.ID, part, a.Size)...), header
}

func (h *History) see(index, offset int64, stream string, stamp int64, key, value, header []byte) Seen {
	s := Seen{Index: int32(index), Offset: int32(offset), Append: -1, Stream: streamID(stream), Bad: true}
	s.At = int32(h.now().Milliseconds() + 1)
	var numbers [4]int
	for i := range numbers {
		field, rest, _ := bytes.Cut(value, []byte("."))
		number, err := strconv.Atoi(string(field))
		if err != nil || number < 0 {
			return s
		}
		numbers[i], value = number, rest
	}
	id, part, size, sent := numbers[0], numbers[1], numbers[2], int64(numbers[3])
	wantKey, wantHeader := extras(id, part, sent)
	s.Append, s.Part = int32(id), int16(part)
	s.Bad = s.Stream < 0 || size != len(value) || size > len(plainText) || !bytes.Equal(value, filler(id, part, size)) ||
		!bytes.Equal(key, wantKey) || (key == nil) != (wantKey == nil) || !bytes.Equal(header, wantHeader) ||
		sent != 0 && sent != stamp
	return s
}
