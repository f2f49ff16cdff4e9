package audit

import (
	"cmp"
	"slices"

	"tideline/internal/core/wire"
)

// mark is something to do when the log has been read up to an index. Marks let the checker forget each entry at once.
type mark struct {
	index    wire.Index
	kind     markKind
	machine  *machine
	sighting *Sighting
	read     *Read
	before   *Tally // The read's streams as they stood at its start.
}

// markKind also orders the marks of one index. Sightings of the same end may have happened in any order, so all are
// judged before any sets the bar for what follows.
type markKind uint8

const (
	readStarts markKind = iota
	readEnds
	sightingIsJudged
	sightingSetsBar
)

func (c *Checker) setMarks() {
	for _, m := range c.machines {
		if m == nil {
			continue
		}
		starts := make([]Tally, len(m.history.Reads))
		for i, read := range m.history.Reads {
			c.verdict.Deliveries += read.Seen.Count
			if c.verdict.add(read.Broken); read.Broken == nil && read.From != read.Next {
				c.marks = append(c.marks,
					mark{index: read.From, kind: readStarts, read: read, before: &starts[i]},
					mark{index: read.Next, kind: readEnds, read: read, before: &starts[i]})
			}
		}
		for i := range m.history.Sightings {
			sighting := &m.history.Sightings[i]
			c.marks = append(c.marks, mark{index: sighting.End, kind: sightingIsJudged, machine: m, sighting: sighting})
			if sighting.Linearizable {
				c.verdict.Linearizable++
				c.marks = append(c.marks, mark{index: sighting.End, kind: sightingSetsBar, machine: m, sighting: sighting})
			}
		}
	}
	slices.SortStableFunc(c.marks, func(a, b mark) int {
		return cmp.Or(cmp.Compare(a.index, b.index), cmp.Compare(a.kind, b.kind))
	})
}

func (c *Checker) passMarks() {
	for ; len(c.marks) > 0 && c.marks[0].index <= c.next; c.marks = c.marks[1:] {
		switch at := &c.marks[0]; at.kind {
		case readStarts:
			*at.before = c.tallyFor(at.read)
		case readEnds:
			c.checkRead(at.read, c.tallyFor(at.read).minus(*at.before))
		case sightingIsJudged:
			c.checkSighting(at.machine, at.sighting)
		case sightingSetsBar:
			if began := at.sighting.Span.From; began > at.machine.newest.began {
				at.machine.newest = operation{began: began, index: at.index, sighting: at.sighting}
			}
		}
	}
}

func (c *Checker) tallyFor(read *Read) (sum Tally) {
	if len(read.Streams) == 0 {
		return c.total
	}
	for _, name := range read.Streams {
		sum = sum.plus(c.stream(name).tally)
	}
	return sum
}

func (c *Checker) checkRead(read *Read, want Tally) {
	switch {
	case read.Seen.Count != want.Count:
		c.verdict.fail(OneOrder, "%s got %d entries in [%d, %d), where the log has %d for it",
			read.Name, read.Seen.Count, read.From, read.Next, want.Count)
	case read.Seen != want:
		c.verdict.fail(OneOrder, "the %d entries that %s got in [%d, %d) differ from the log's",
			want.Count, read.Name, read.From, read.Next)
	}
}

func (c *Checker) checkSighting(m *machine, sighting *Sighting) {
	if sighting.Span.Until < m.newest.began {
		c.verdict.fail(m.newest.promise(), "%s had seen %d entries by %v, yet %v",
			sighting.Client, sighting.End, sighting.Span.Until, m.newest)
	}
	if sighting.End < c.scope.From {
		if sighting.Linearizable {
			c.verdict.fail(Linearizable, "%s saw %d entries, and the log had %d before the run",
				sighting.Client, sighting.End, c.scope.From)
		}
		return
	}
	if at := &c.current; at.sent != nil {
		c.verdict.fail(Atomic, "%s saw the log end at %d, inside %s",
			sighting.Client, sighting.End, at.writer.describe(at.stamp.Append))
	}
	for i, name := range sighting.Streams {
		if in := c.stream(name); !in.foreign && in.next != sighting.Offsets[i] {
			c.verdict.fail(OneOrder, "%s was told that stream %q had %d of the first %d entries, and it has %d",
				sighting.Client, name, sighting.Offsets[i], sighting.End, in.next)
		}
	}
}

func (c *Checker) failMarksBeyondEnd() {
	for _, at := range c.marks {
		switch at.kind {
		case readEnds:
			c.verdict.fail(OneOrder, "%s read as far as %d, and the log ends at %d", at.read.Name, at.index, c.next)
		case sightingIsJudged:
			c.verdict.fail(OneOrder, "%s saw %d entries, and the log ends at %d", at.sighting.Client, at.index, c.next)
		}
	}
}
