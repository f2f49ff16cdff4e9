package audit

import (
	"maps"
	"time"

	"tideline/internal/core/wire"
)

// StreamChecker is a Checker for a log that shows no indexes, as through the Kafka protocol. It judges each stream by
// itself, by its offsets, so it leaves out the one order across streams, and whether an append was saved all at once.
// Every stream must have been empty when the history began, and every read must come from ReadByOffset.
type StreamChecker struct {
	checker *Checker
	reads   []*Read
	streams map[string]*loneStream
	wanted  []Tally // What each read should have been given.
}

type loneStream struct {
	next   wire.Offset
	tally  Tally
	marks  map[wire.Offset][]func()
	newest []time.Duration // By machine: the latest beginning of an append or a linearizable read that is placed so far.
	turns  map[*Writer]*turn
}

// turn is how far one writer has come in one stream.
type turn struct {
	id     AppendID
	parts  uint32
	digest uint64
}

// ReadByOffset adds a read whose entries have no indexes, and that starts at an offset of each of its streams.
func (h *History) ReadByOffset(name string, streams []string, offsets []wire.Offset) *Read {
	read := h.Read(name, streams, 0)
	read.Starts = make(map[string]wire.Offset)
	for i, stream := range streams {
		read.Starts[stream] = offsets[i]
	}
	read.Offsets = maps.Clone(read.Starts)
	return read
}

// NewStreamChecker prepares to check the histories of one run.
func NewStreamChecker(histories ...*History) *StreamChecker {
	s := &StreamChecker{checker: &Checker{}, streams: make(map[string]*loneStream)}
	for _, history := range histories {
		s.checker.addMachine(history)
		s.reads = append(s.reads, history.Reads...)
	}
	s.wanted = make([]Tally, len(s.reads))
	verdict := &s.checker.verdict
	for i, read := range s.reads {
		verdict.add(read.Broken)
		verdict.Deliveries += read.Seen.Count
		for _, name := range read.Streams {
			in, end := s.stream(name), read.Offsets[name]
			if name == read.Stream {
				end = read.Offset
			}
			in.at(read.Starts[name], func() { s.wanted[i] = s.wanted[i].minus(in.tally) })
			in.at(end, func() { s.wanted[i] = s.wanted[i].plus(in.tally) })
		}
	}
	for _, history := range histories {
		for _, sighting := range history.Sightings {
			verdict.Linearizable++
			for i, name := range sighting.Streams {
				in := s.stream(name)
				newest := &in.newest[history.Machine]
				in.at(sighting.Offsets[i], func() { *newest = max(*newest, sighting.Span.From) })
			}
		}
	}
	return s
}

func (s *StreamChecker) stream(name string) *loneStream {
	if s.streams[name] == nil {
		s.streams[name] = &loneStream{
			marks: make(map[wire.Offset][]func()), turns: make(map[*Writer]*turn),
			newest: make([]time.Duration, len(s.checker.machines)),
		}
	}
	return s.streams[name]
}

func (in *loneStream) at(offset wire.Offset, do func()) {
	in.marks[offset] = append(in.marks[offset], do)
}

func (in *loneStream) passMarks() {
	for _, do := range in.marks[in.next] {
		do()
	}
	delete(in.marks, in.next)
}

// Next takes the next entry of any stream.
func (s *StreamChecker) Next(entry *Entry) {
	in, verdict := s.stream(entry.Stream), &s.checker.verdict
	beginsAtFloor := in.tally.Count == 0 && wire.Adjoins(0, entry.Offset) // As a new stream does in a log that has been rescued.
	if in.passMarks(); entry.Offset != in.next && !beginsAtFloor {
		verdict.fail(Dense, "stream %q has offset %d where %d should be", entry.Stream, entry.Offset, in.next)
	}
	content := contentDigest(entry.Stream, &entry.Record)
	in.next, in.tally = entry.Offset+1, in.tally.plus(tallyOf(content, entry.Index, entry.Offset, entry.Time))
	verdict.Entries++
	if stamp, ok := ReadStamp(s.checker.seed, &entry.Record); ok && s.checker.known(stamp) {
		s.place(in, entry, stamp, content)
	} else {
		verdict.fail(NotInvented, "offset %d of stream %q is not an entry that any client sent", entry.Offset, entry.Stream)
	}
}

func (s *StreamChecker) place(in *loneStream, entry *Entry, stamp Stamp, content uint64) {
	writer, verdict := s.checker.machines[stamp.Machine].history.Writers[stamp.Writer], &s.checker.verdict
	sent, last := writer.At(stamp.Append), in.turns[writer]
	fail := func(promise Promise, why string) {
		verdict.fail(
			promise,
			"%s is at offset %d of stream %q, %s",
			writer.describe(stamp.Append),
			entry.Offset,
			entry.Stream,
			why,
		)
	}
	seen := &s.checker.machines[stamp.Machine].writers[stamp.Writer]
	switch {
	case seen.has(stamp.Append):
		fail(AtMostOnce, "for the second time")
	case last == nil:
		last = &turn{id: stamp.Append}
		in.turns[writer] = last
	case stamp.Append > last.id:
		*last = turn{id: stamp.Append}
	}
	if last == nil || stamp.Append != last.id || stamp.Part != last.parts {
		fail(ClientOrder, "out of its turn")
		return
	}
	switch {
	case stamp.Part > 0:
	case sent.Outcome() == Refused:
		fail(NeverRefused, "though it was refused")
	case sent.Outcome() == Saved && sent.Offset != entry.Offset:
		fail(Placed, "and was told another")
	case sent.Acknowledged() && sent.Ended < in.newest[stamp.Machine]:
		fail(Linearizable, "behind an append or an end that was asked for after it was acknowledged")
	}
	in.newest[stamp.Machine] = max(in.newest[stamp.Machine], sent.Began)
	last.digest = sent.extend(last.digest, content, entry.Time)
	if last.parts++; last.parts == sent.Entries {
		if seen.found[stamp.Append/64] |= 1 << (stamp.Append % 64); last.digest != sent.Digest {
			fail(Unaltered, "and is not what was sent")
		}
	}
}

// Finish takes the streams to be complete and gives the verdict.
func (s *StreamChecker) Finish() Verdict {
	c := s.checker
	for name, in := range s.streams {
		if in.passMarks(); len(in.marks) > 0 {
			c.verdict.fail(OneOrder, "a client saw beyond offset %d of stream %q, where it ends", in.next, name)
		}
	}
	for i, read := range s.reads {
		if read.Seen != s.wanted[i] {
			c.verdict.fail(
				OneOrder,
				"the %d entries that %s got differ from the log's %d",
				read.Seen.Count,
				read.Name,
				s.wanted[i].Count,
			)
		}
	}
	c.checkMachines()
	c.verdict.Copies = 1
	return c.verdict
}
