package state

import "tideline/internal/core/wire"

// longestTick is the most that one frame can age the log, in milliseconds.
const longestTick = 100

// clock is the log's own time, by which idle clients expire. Frames are dated by their leaders' wall clocks, which can
// jump by years, and to forget an active Kafka producer is to let it save its retries twice. So this follows those dates
// only forward and in small steps. It runs slow in a quiet log, which then just remembers for longer.
type clock struct {
	age  int64 // Milliseconds.
	date int64 // Of the last frame.
	// birth is the latest date that any leader's clock has implied for age 0. So birth+age is an estimate of the
	// present that a leader whose clock is behind cannot pull back.
	birth int64
	// While the dates are doubted they raise birth only for now. It then goes back to soundBirth.
	isDoubted  bool
	soundBirth int64
	// reckoned is the estimate of the present as of the last milestone, without doubted dates. It is 0 until there is one.
	reckoned int64
}

// reckon takes the uptime between two milestones. A quiet log's age falls far behind that, and with it the estimate of the present.
// Clocks that were set back would then make right dates look false.
func (c *clock) reckon(elapsed int64) {
	sound := &c.birth
	if c.isDoubted {
		sound = &c.soundBirth
	}
	if c.reckoned != 0 {
		*sound = max(*sound, c.reckoned+elapsed-c.age)
	}
	if c.birth = max(c.birth, *sound); *sound != 0 {
		c.reckoned = *sound + c.age
	}
}

func (c *clock) doubt(isDoubted bool) {
	if c.isDoubted {
		c.birth = c.soundBirth
	}
	c.isDoubted, c.soundBirth = isDoubted, c.birth
}

// PlanDoubt adds a wire.DoubtDates to a frame's first commands, unless the log already says the same. The state may be on loan.
func PlanDoubt(p *Planner, isDoubted bool, commands []wire.Command) []wire.Command {
	if p.doubtsDates == isDoubted {
		return commands
	}
	p.doubtsDates = isDoubted
	return append(commands, &wire.DoubtDates{IsDoubted: isDoubted})
}

func (c *clock) tick(date int64) {
	c.age, c.date = c.age+min(max(date-c.date, 0), longestTick), date
}

// searchTime is the time by which a search of the whole log finds a batch. The index holds the latest time so far, so one
// writer with a wrong clock or unit could otherwise make every later search start at its entry. Such a batch counts as of
// when it was saved. It is not refused, because then a leader with a wrong clock would stop all appends.
func (c *clock) searchTime(maxTime int64) int64 {
	c.birth = max(c.birth, c.date-c.age)
	if maxTime > c.birth+c.age+wire.MaxTimeAhead {
		return c.date
	}
	return maxTime
}

func (c *clock) code(codec *wire.Codec, version uint32) {
	wire.Int(codec, &c.age)
	wire.Int(codec, &c.date)
	if version >= 3 {
		wire.Int(codec, &c.birth)
	}
	if codec.Since(6) {
		codec.Bool(&c.isDoubted)
		wire.Int(codec, &c.soundBirth)
	}
	if codec.Since(7) {
		wire.Int(codec, &c.reckoned)
	}
}
