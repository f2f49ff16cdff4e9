package audit

import (
	"fmt"
	"math"
	"time"

	"tideline/internal/core/wire"
)

// machine is the checker's progress through one history.
type machine struct {
	history *History
	writers []progress
	// Of all the appends and linearizable reads placed so far, the one that began last. Whatever is placed after it
	// cannot have ended before then, and that is the whole of linearizability once the order is known.
	newest operation
}

type operation struct {
	began    time.Duration
	index    wire.Index
	writer   *Writer
	id       AppendID
	sighting *Sighting
}

func (o operation) String() string {
	if o.sighting != nil {
		return fmt.Sprintf("a linearizable read by %s began at %v and saw only %d entries",
			o.sighting.Client, o.began, o.index)
	}
	return fmt.Sprintf("%s began at %v and is at index %d", o.writer.describe(o.id), o.began, o.index)
}

// promise is the one that is broken if something placed after the operation ended before it began.
func (o operation) promise() Promise {
	if o.sighting != nil {
		return Linearizable
	}
	return RealTime
}

type progress struct {
	found   []uint64 // A bit for each append.
	count   wire.Sequence
	highest AppendID
}

func (p *progress) has(id AppendID) bool { return p.found[id/64]>>(id%64)&1 == 1 }

func newMachine(history *History) *machine {
	m := &machine{history: history, writers: make([]progress, len(history.Writers))}
	m.newest.began = math.MinInt64
	for i, writer := range history.Writers {
		m.writers[i].found = make([]uint64, (writer.Len()+63)/64)
	}
	return m
}

// placement is the append that the log is in the middle of.
type placement struct {
	stamp  Stamp // That of the entry expected next, without its time.
	writer *Writer
	sent   *Append // Nil between appends.
	index  wire.Index
	digest uint64
}

func (c *Checker) place(entry *Brief) {
	stamp, ok := entry.Stamp, entry.IsStamped
	at := &c.current
	if !ok || at.sent == nil || stamp != at.stamp {
		c.closeAppend()
		if !ok || !c.known(stamp) {
			c.verdict.fail(NotInvented, "index %d, in stream %q, is not an entry that any client sent",
				entry.Index, entry.Stream)
			return
		}
		if !c.openAppend(entry, stamp) {
			return
		}
	}
	at.digest = at.sent.extend(at.digest, entry.Content, entry.Time)
	if at.stamp.Part++; at.stamp.Part == at.sent.Entries {
		if at.digest != at.sent.Digest {
			c.verdict.fail(Unaltered, "%s, at index %d, is not what was sent", at.writer.describe(stamp.Append), at.index)
		}
		at.sent = nil
	}
}

func (c *Checker) known(stamp Stamp) bool {
	if int(stamp.Machine) >= len(c.machines) || c.machines[stamp.Machine] == nil {
		return false
	}
	writers := c.machines[stamp.Machine].history.Writers
	return int(stamp.Writer) < len(writers) && uint64(stamp.Append) < uint64(writers[stamp.Writer].Len()) &&
		stamp.Part < writers[stamp.Writer].At(stamp.Append).Entries
}

func (c *Checker) closeAppend() {
	if at := &c.current; at.sent != nil {
		c.verdict.fail(Atomic, "%s, at index %d, stops after %d of its %d entries",
			at.writer.describe(at.stamp.Append), at.index, at.stamp.Part, at.sent.Entries)
		at.sent = nil
	}
}

// openAppend makes every check that belongs to an append's first entry.
func (c *Checker) openAppend(entry *Brief, stamp Stamp) bool {
	m, id := c.machines[stamp.Machine], stamp.Append
	writer, seen := m.history.Writers[stamp.Writer], &m.writers[stamp.Writer]
	sent := writer.At(id)
	if stamp.Part != 0 {
		c.verdict.fail(Atomic, "entry %d of %s is at index %d, apart from the one before it",
			stamp.Part, writer.describe(id), entry.Index)
		return false
	}
	c.current = placement{stamp: stamp, writer: writer, sent: sent, index: entry.Index}
	if seen.has(id) {
		c.verdict.fail(AtMostOnce, "%s appears again at index %d", writer.describe(id), entry.Index)
		return true
	}
	seen.found[id/64] |= 1 << (id % 64)
	seen.count++
	c.checkAnswer(entry, writer, id)
	c.checkTerms(entry, writer, id, seen.count)
	// An append that was given up as unknown may land after later ones, since its client may have taken a new ID.
	if id < seen.highest && sent.Acknowledged() && !writer.Unordered {
		c.verdict.fail(ClientOrder, "%s is at index %d, after its append %d", writer.describe(id), entry.Index, seen.highest)
	}
	seen.highest = max(seen.highest, id)
	if sent.Acknowledged() && sent.Ended < m.newest.began {
		c.verdict.fail(m.newest.promise(), "%s was acknowledged at %v and is at index %d, yet %v",
			writer.describe(id), sent.Ended, entry.Index, m.newest)
	}
	if sent.Began > m.newest.began {
		m.newest = operation{began: sent.Began, index: entry.Index, writer: writer, id: id}
	}
	return true
}

func (c *Checker) checkAnswer(entry *Brief, writer *Writer, id AppendID) {
	switch sent := writer.At(id); {
	case sent.Outcome() == Refused:
		c.verdict.fail(NeverRefused, "%s was refused at %v, and is at index %d", writer.describe(id), sent.Ended, entry.Index)
	case sent.Outcome() == Saved && (sent.Index != entry.Index || sent.Offset != entry.Offset):
		c.verdict.fail(Placed, "%s was told index %d, offset %d, and is at index %d, offset %d",
			writer.describe(id), sent.Index, sent.Offset, entry.Index, entry.Offset)
	}
}

func (c *Checker) checkTerms(entry *Brief, writer *Writer, id AppendID, ordinal wire.Sequence) {
	terms := writer.Terms[id]
	for _, condition := range terms.Conditions {
		if next := c.stream(condition.Stream).next; next != condition.NextOffset {
			c.verdict.fail(Conditional, "%s, at index %d, required stream %q to end at %d, and it ended at %d",
				writer.describe(id), entry.Index, condition.Stream, condition.NextOffset, next)
		}
	}
	if terms.Sequence != 0 && terms.Sequence != ordinal {
		c.verdict.fail(ClientOrder, "%s, at index %d, has sequence number %d but follows %d of that client's appends",
			writer.describe(id), entry.Index, terms.Sequence, ordinal-1)
	}
}

func (c *Checker) findMissing(m *machine) {
	for i, writer := range m.history.Writers {
		for id, sent := range writer.All() {
			found := m.writers[i].has(id)
			switch sent.Outcome() {
			case Refused:
				c.verdict.Refused++
			case Unknown:
				if c.verdict.Unknown++; found {
					c.verdict.UnknownFound++
				}
			default:
				if c.verdict.Saved++; !found {
					c.verdict.fail(Durable, "%s was acknowledged at %v%s, and is not in the log, which ends at %d",
						writer.describe(id), sent.Ended, claimedPlace(sent), c.next)
				}
			}
		}
	}
}

func claimedPlace(sent *Append) string {
	if sent.Best != Saved {
		return ""
	}
	return fmt.Sprintf(" with index %d", sent.Index)
}
