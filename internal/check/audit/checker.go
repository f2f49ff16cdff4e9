package audit

import (
	"tideline/internal/core/wire"
)

// Withheld is the stream of an Entry that has only an index, at which the cluster has said that it keeps an event of its audit trail.
const Withheld = "\x00withheld"

// Scope is the part of the log that the histories account for. The zero Scope is all of it.
type Scope struct {
	// From is the first index that the checker will be shown. No read may start before it.
	From wire.Index
	// Foreign, if set, picks out streams that other people write to. All other streams must be empty at From.
	Foreign func(stream string) bool
}

// Checker compares histories with the log in one pass. The histories must not change while it is in use.
type Checker struct {
	scope    Scope
	machines []*machine // By machine number, with gaps.
	seed     uint64
	verdict  Verdict

	next    wire.Index
	total   Tally
	streams map[string]*stream
	latest  *stream
	current placement
	marks   []mark // Those not yet reached, by index.
}

type stream struct {
	name    string
	foreign bool
	next    wire.Offset
	tally   Tally
}

// NewChecker prepares to check the histories of one run.
func NewChecker(scope Scope, histories ...*History) *Checker {
	c := &Checker{scope: scope, next: scope.From, streams: make(map[string]*stream)}
	for _, history := range histories {
		c.addMachine(history)
	}
	c.setMarks()
	return c
}

func (c *Checker) addMachine(history *History) {
	for len(c.machines) <= int(history.Machine) {
		c.machines = append(c.machines, nil)
	}
	c.seed, c.machines[history.Machine] = history.Seed, newMachine(history)
	for _, writer := range history.Writers {
		c.verdict.add(writer.Broken)
	}
}

// checkMachines judges what each history says of its own appends, now that the whole log has been seen.
func (c *Checker) checkMachines() {
	for _, m := range c.machines {
		if m != nil {
			c.findMissing(m)
			c.checkPauses(m.history)
		}
	}
}

// Check audits one history against a whole log that is held in memory.
func Check(history *History, log []Entry, copies ...*Read) Verdict {
	checker := NewChecker(Scope{}, history)
	for i := range log {
		checker.Next(&log[i])
	}
	return checker.Finish(copies...)
}

// Next takes the log's next entry.
func (c *Checker) Next(entry *Entry) {
	brief := BriefOf(c.seed, entry)
	c.NextBrief(&brief)
}

// NextBrief is Next for an entry that was read elsewhere.
func (c *Checker) NextBrief(entry *Brief) {
	c.passMarks()
	in := c.latest
	if in == nil || in.name != entry.Stream {
		in = c.stream(entry.Stream)
		c.latest = in
	}
	if entry.Index != c.next {
		c.verdict.fail(Dense, "the log has index %d where %d should be", entry.Index, c.next)
	}
	// In a log that has been rescued a new stream begins at the floor, which no index is below.
	beginsAtFloor := wire.Adjoins(0, entry.Offset) && uint64(entry.Offset) <= uint64(entry.Index)
	if entry.Offset != in.next && entry.Stream != Withheld && !(in.tally.Count == 0 && (in.foreign || beginsAtFloor)) {
		c.verdict.fail(Dense, "index %d has offset %d of stream %q, where %d should be",
			entry.Index, entry.Offset, entry.Stream, in.next)
	}
	if in.foreign {
		c.closeAppend()
	} else {
		c.place(entry)
	}
	tally := tallyOf(entry.Content, entry.Index, entry.Offset, entry.Time)
	c.next, c.total = entry.Index+1, c.total.plus(tally)
	in.next, in.tally = entry.Offset+1, in.tally.plus(tally)
}

// Finish takes the log to be complete and gives the verdict. Each copy is a read of one replica's whole log.
func (c *Checker) Finish(copies ...*Read) Verdict {
	c.closeAppend()
	c.passMarks()
	c.checkMachines()
	c.failMarksBeyondEnd()
	for _, replica := range copies {
		c.checkCopy(replica)
	}
	c.verdict.Entries, c.verdict.Copies = c.total.Count, len(copies)
	return c.verdict
}

func (c *Checker) stream(name string) *stream {
	found := c.streams[name]
	if found == nil {
		found = &stream{name: name, foreign: name == Withheld || c.scope.Foreign != nil && c.scope.Foreign(name)}
		c.streams[name] = found
	}
	return found
}

func (c *Checker) checkCopy(replica *Read) {
	switch {
	case replica.Broken != nil:
		c.verdict.fail(CopiesAgree, "%s", replica.Broken.Evidence)
	case replica.Seen.Count != c.total.Count:
		c.verdict.fail(CopiesAgree, "%s has %d entries, and the log has %d", replica.Name, replica.Seen.Count, c.total.Count)
	case replica.Seen != c.total:
		c.verdict.fail(CopiesAgree, "%s has as many entries as the log, but not the same ones", replica.Name)
	}
}
