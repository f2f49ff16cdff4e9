package check

import (
	"time"

	"tideline/assay/history"
)

// fate is what became of one append, over all of its calls.
type fate struct {
	index   uint64
	present bool // In the log, at index.
	called  bool
	saved   bool
	allowed bool // Some call was not refused.
}

func (c *checker) fate(name history.Name) *fate {
	fates := c.fates[name.Writer]
	if int(name.Serial) >= len(fates) {
		fates = grown(fates, uint64(name.Serial))
		c.fates[name.Writer] = fates
	}
	return &fates[name.Serial]
}

// checkOutcome holds what one call was told to what the log shows (promises 1 and 4).
func (c *checker) checkOutcome(a history.Append) {
	fate := c.fate(a.Name)
	c.count(a, fate)
	fate.called, fate.allowed = true, fate.allowed || a.Outcome != history.Refused
	saved := a.Outcome == history.Saved || a.Outcome == history.Forgotten
	fate.saved = fate.saved || saved

	switch held := c.at(a.Index); {
	case a.Kind == history.Forbidden && (saved || fate.present):
		c.broke(Trespass, "%+v", a)
	case a.Outcome == history.Denied:
		c.broke(Lost, "its client ID's last number went back: %+v", a)
	case a.Outcome == history.Forgotten && !fate.present && len(c.holes) == 0:
		c.broke(Lost, "it is nowhere: %+v", a)
	case a.Outcome == history.Forgotten && a.Door != history.Kafka && a.Kind != history.Retried:
		c.broke(Placeless, "%+v", a)
	case a.Outcome != history.Saved:
	case a.Index >= uint64(len(c.log)):
		c.broke(Lost, "the log ends at %d: %+v", len(c.log), a)
	case !held.seen:
		c.broke(Unwitnessed, "%+v", a)
	case held.Name != a.Name || held.part != 0:
		c.broke(Lost, "%+v is in the place of %+v", held, a)
	case uint64(held.offset) != a.Offset:
		c.broke(Offsets, "readers saw offset %d for %+v", held.offset, a)
	}
	if !fate.present {
		return
	}
	for part := range a.Parts {
		if held := c.at(fate.index + uint64(part)); held.seen && (held.Name != a.Name || held.part != part) {
			c.broke(Torn, "%+v is in the place of part %d of %+v", held, part, a)
		}
	}
	if held := c.at(fate.index); a.Kind == history.Conditional && uint64(held.offset) != a.Condition {
		c.broke(Unfenced, "it is at offset %d: %+v", held.offset, a)
	}
}

func (c *checker) count(a history.Append, before *fate) {
	tally := func(counter *int, counts bool) {
		if counts {
			*counter++
		}
	}
	saved := a.Outcome == history.Saved
	tally(&c.Saved, saved)
	tally(&c.Forgotten, a.Outcome == history.Forgotten)
	tally(&c.Refused, a.Outcome == history.Refused)
	tally(&c.Unknown, a.Outcome == history.Unknown)
	tally(&c.traffic[a.Door].Saved, saved)
	tally(&c.traffic[a.Door].Forgotten, a.Outcome == history.Forgotten)
	tally(&c.traffic[a.Door].Refused, a.Outcome == history.Refused)
	tally(&c.traffic[a.Door].Unknown, a.Outcome == history.Unknown)
	tally(&c.UnknownButPresent, a.Outcome == history.Unknown && before.present)
	tally(&c.MultiStream, saved && a.Parts > 1)
	tally(&c.Conditional, saved && a.Kind == history.Conditional)
	tally(&c.Repeated, saved && before.called)
	tally(&c.Forbidden, a.Kind == history.Forbidden)
}

// checkFates requires a cause for everything in the log, and each writer's saved appends to be in its own order.
func (c *checker) checkFates() {
	for writer, fates := range c.fates {
		var next uint64
		for serial, fate := range fates {
			switch {
			case !fate.present:
			case !fate.called:
				c.broke(Invented, "writer %d's %d at index %d", writer, serial, fate.index)
			case !fate.allowed:
				c.broke(Appeared, "writer %d's %d at index %d", writer, serial, fate.index)
			case fate.saved && fate.index < next:
				c.broke(Reordered, "writer %d's %d is at %d, before an earlier one", writer, serial, fate.index)
			case fate.saved:
				next = fate.index + 1
			}
		}
	}
}

// checkRealTime requires an append to follow all that were acknowledged before it was first sent.
func (c *checker) checkRealTime(a history.Append) {
	if a.Outcome != history.Saved || a.Kind == history.Retried || a.Kind == history.CommittedOffset {
		return
	}
	a = c.withIndex(a)
	if end := c.acks.before(a.Machine, a.Began); a.Index < end {
		c.broke(Reordered, "the log had reached %d before %+v", end, a)
	}
}

// acknowledgements says how far the log had come at any time, by what writers had been told.
type acknowledgements struct {
	skew     time.Duration
	machines []timeline
}

// timeline holds, for each grain of time since the origin, the highest end acknowledged by the grain's close.
type timeline struct {
	origin history.Instant
	ends   []uint64
}

const grain = 100 // Microseconds.

func (k *acknowledgements) note(a history.Append) {
	if a.Outcome != history.Saved {
		return
	}
	k.machines = grown(k.machines, uint64(a.Machine))
	line := &k.machines[a.Machine]
	if line.ends == nil {
		line.origin = a.Ended
	}
	if a.Ended < line.origin {
		earlier := (line.origin-a.Ended)/grain + 1
		line.origin, line.ends = line.origin-earlier*grain, append(make([]uint64, earlier), line.ends...)
	}
	at := uint64(a.Ended-line.origin) / grain
	line.ends = grown(line.ends, at)
	line.ends[at] = max(line.ends[at], a.Index+uint64(a.Parts))
}

func (k *acknowledgements) accumulate() {
	for _, line := range k.machines {
		for i := 1; i < len(line.ends); i++ {
			line.ends[i] = max(line.ends[i], line.ends[i-1])
		}
	}
}

// before is the end of all that had surely been acknowledged when this machine's clock showed the instant.
func (k *acknowledgements) before(machine uint32, instant history.Instant) (end uint64) {
	for other, line := range k.machines {
		sure := instant
		if uint32(other) != machine {
			sure = instant.Add(-k.skew)
		}
		if closed := min(int((sure-line.origin)/grain), len(line.ends)); closed > 0 {
			end = max(end, line.ends[closed-1])
		}
	}
	return end
}
