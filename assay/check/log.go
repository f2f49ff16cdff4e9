package check

import "tideline/assay/history"

// slot is what the readers saw at one index.
type slot struct {
	history.Name
	offset uint32
	stream uint16
	part   uint8
	seen   bool
}

// witness lays a read's entries into the one log, which must have room for them all (promise 2).
func (c *checker) witness(read history.Read) {
	c.EntriesRead += len(read.Entries)
	c.traffic[read.Door].EntriesRead += len(read.Entries)
	if read.Replica != 0 {
		c.ByReplica[read.Replica] += len(read.Entries)
	}
	for _, entry := range read.Entries {
		if !entry.Intact {
			c.broke(Corrupt, "%+v from replica %d at %v", entry, read.Replica, read.Began)
			continue
		}
		if read.Door == history.Kafka {
			continue // It lacks a number, and is held to the log once the others have laid that.
		}
		c.log = grown(c.log, entry.Index)
		got := slot{entry.Name, uint32(entry.Offset), entry.Stream, entry.Part, true}
		if held := &c.log[entry.Index]; !held.seen {
			*held = got
		} else if *held != got {
			c.broke(TwoOrders, "index %d is %+v, but %+v from replica %d at %v",
				entry.Index, *held, got, read.Replica, read.Began)
		}
	}
}

func (c *checker) at(index uint64) slot {
	if index >= uint64(len(c.log)) {
		return slot{}
	}
	return c.log[index]
}

// surveyLog checks what the log shows by itself, and notes where each append is.
func (c *checker) surveyLog() {
	c.LogEntries = len(c.log)
	for i, entry := range c.log {
		index := uint64(i)
		if !entry.seen {
			c.holes = append(c.holes, index)
			continue
		}
		c.checkOffset(index, entry)
		c.streams[entry.stream] = append(c.streams[entry.stream], index)

		fate := c.fate(entry.Name)
		if start := index - uint64(entry.part); !fate.present {
			fate.present, fate.index = true, start
		} else if fate.index != start && entry.part == 0 {
			c.broke(Duplicate, "%+v is at %d and %d", entry.Name, fate.index, index)
		} else if fate.index != start {
			c.broke(Torn, "%+v starts at %d, but its part %d is at %d", entry.Name, fate.index, entry.part, index)
		}
	}
}

// checkOffset requires offsets to rise by one, or by more only across entries that nobody saw.
func (c *checker) checkOffset(index uint64, entry slot) {
	var want uint32
	var since uint64
	if earlier := c.streams[entry.stream]; len(earlier) > 0 {
		since = earlier[len(earlier)-1]
		want = c.log[since].offset + 1
	}
	hidden := len(c.holes) > 0 && c.holes[len(c.holes)-1] >= since
	if entry.offset < want || entry.offset > want && !hidden {
		c.broke(Offsets, "index %d has offset %d of stream %d, not %d", index, entry.offset, entry.stream, want)
	}
}
