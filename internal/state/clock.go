package state

import "tideline/internal/wire"

// longestTick is the most that one frame can age the log, in milliseconds.
const longestTick = 100

// clock is the log's own time, by which idle clients expire. Frames are dated by their leaders' wall clocks, which can
// jump by years, and to forget an active Kafka producer is to let it save its retries twice. So this follows those dates
// only forward and in small steps. It runs slow in a quiet log, which then just remembers for longer.
type clock struct {
	age  int64 // Milliseconds.
	date int64 // Of the last frame.
}

func (c *clock) tick(date int64) {
	c.age, c.date = c.age+min(max(date-c.date, 0), longestTick), date
}

func (c *clock) Fields(codec *wire.Codec) {
	wire.Int(codec, &c.age)
	wire.Int(codec, &c.date)
}
