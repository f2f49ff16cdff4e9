// Package logclock is the log's own time, which all replicas agree on and no leader's wall clock can make leap.
package logclock

import "tideline/internal/core/wire"

// LongestTick is the most that one frame can age the log, in milliseconds.
const LongestTick = 100

// Clock is the log's own time, by which idle clients expire. Frames are dated by their leaders' wall clocks, which can
// jump by years, and to forget an active Kafka producer is to let it save its retries twice. So this follows those dates
// only forward and in small steps. It runs slow in a quiet log, which then just remembers for longer.
type Clock struct {
	Age  int64 // Milliseconds.
	Date int64 // Of the last frame.
	gap  int64 // From the date before that. It serves only that frame, so it is not saved.
	// birth is the latest date that any leader's clock has implied for age 0. So birth+age is an estimate of the
	// present that a leader whose clock is behind cannot pull back.
	birth int64
	// While the dates are doubted they raise birth only for now. It then goes back to soundBirth.
	IsDoubted  bool
	soundBirth int64
	// reckoned is the estimate of the present as of the last milestone, without doubted dates. It is 0 until there is one.
	reckoned int64
}

// Reckon takes the uptime between two milestones. A quiet log's age falls far behind that, and with it the estimate of the present.
// Clocks that were set back would then make right dates look false.
func (c *Clock) Reckon(elapsed int64) {
	sound := &c.birth
	if c.IsDoubted {
		sound = &c.soundBirth
	}
	if c.reckoned != 0 {
		*sound = max(*sound, c.reckoned+elapsed-c.Age)
	}
	if c.birth = max(c.birth, *sound); *sound != 0 {
		c.reckoned = *sound + c.Age
	}
}

func (c *Clock) Doubt(isDoubted bool) {
	if c.IsDoubted {
		c.birth = c.soundBirth
	}
	c.IsDoubted, c.soundBirth = isDoubted, c.birth
}

func (c *Clock) Tick(date int64) {
	c.Age, c.Date, c.gap = c.Age+min(max(date-c.Date, 0), LongestTick), date, date-c.Date
}

// Pass follows the Tick of a frame that has a wire.Silence. Neither of the leader's clocks can make the age leap by itself.
func (c *Clock) Pass(silentMillis int64) {
	c.Age += max(min(silentMillis, c.gap)-LongestTick, 0)
}

// SearchTime is the time by which a search of the whole log finds a batch. The index holds the latest time so far, so one
// writer with a wrong clock or unit could otherwise make every later search start at its entry. Such a batch counts as of
// when it was saved. It is not refused, because then a leader with a wrong clock would stop all appends.
func (c *Clock) SearchTime(maxTime int64) int64 {
	c.birth = max(c.birth, c.Date-c.Age)
	if maxTime > c.birth+c.Age+wire.MaxTimeAhead {
		return c.Date
	}
	return maxTime
}

func (c *Clock) Code(codec *wire.Codec, version uint32) {
	wire.Int(codec, &c.Age)
	wire.Int(codec, &c.Date)
	if version >= 3 {
		wire.Int(codec, &c.birth)
	}
	if codec.Since(6) {
		codec.Bool(&c.IsDoubted)
		wire.Int(codec, &c.soundBirth)
	}
	if codec.Since(7) {
		wire.Int(codec, &c.reckoned)
	}
}

// Minutes is the age as doors are told it.
func (c *Clock) Minutes() wire.Sequence { return wire.Sequence(c.Age / 60_000) }
