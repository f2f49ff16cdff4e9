package check

import (
	"slices"

	"tideline/assay/history"
)

// checkRead requires a read to be a run of the one log (promise 2) that goes far enough (promises 3 and 6).
func (c *checker) checkRead(read history.Read) {
	if read.Door == history.Kafka {
		read = c.withIndexes(read)
	}
	next := read.From
	for _, entry := range read.Entries {
		if entry.Index < next || read.Stream != history.Everything && entry.Stream != read.Stream {
			c.broke(Gap, "%+v does not belong after %d in a read of stream %d", entry, next, read.Stream)
		} else if missed, found := c.firstMatch(read.Stream, next, entry.Index); found {
			c.broke(Gap, "replica %d skipped %d of stream %d at %v", read.Replica, missed, read.Stream, read.Began)
		}
		next = entry.Index + 1
	}
	if missed, found := c.firstMatch(read.Stream, next, read.Position); found {
		c.broke(Gap, "replica %d passed over %d of stream %d at %v", read.Replica, missed, read.Stream, read.Began)
	}
	if !read.Finished {
		return
	}
	reach := func(rule Rule, end uint64) {
		if missed, found := c.firstMatch(read.Stream, next, end); found {
			c.broke(rule, "replica %d's answer for stream %d at %v lacks %d, though all before %d were acknowledged",
				read.Replica, read.Stream, read.Began, missed, end)
		}
	}
	if read.Linearizable {
		c.Linearizable++
		c.traffic[read.Door].Linearizable++
		reach(Stale, c.acks.before(read.Machine, read.Began))
	} else if stopped, found := c.lastRestart(read); found {
		c.AfterRestart++
		reach(Early, c.acks.before(read.Machine, stopped.Add(-c.acks.skew)))
	}
}

// firstMatch finds the first index from one up to another that a reader of the stream must get.
func (c *checker) firstMatch(stream uint16, from, until uint64) (uint64, bool) {
	if stream == history.Everything || from >= until {
		return from, from < until
	}
	indexes := c.streams[stream]
	if at, _ := slices.BinarySearch(indexes, from); at < len(indexes) {
		return indexes[at], indexes[at] < until
	}
	return 0, false
}

// lastRestart is the latest time before the read at which its replica's process had been stopped.
func (c *checker) lastRestart(read history.Read) (stopped history.Instant, found bool) {
	for _, fault := range c.faults {
		if fault.Stopped != 0 && fault.Stopped.Add(c.acks.skew) < read.Began && slices.Contains(fault.Restarts, read.Replica) {
			stopped, found = max(stopped, fault.Stopped), true
		}
	}
	return stopped, found
}
