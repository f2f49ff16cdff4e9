package check

import (
	"cmp"
	"slices"

	"tideline/assay/history"
)

// The Kafka door tells only one of an entry's two numbers. These fill in the other from the log that the readers at the
// other doors saw, so that the same rules then serve for every door.

// withIndex gives an append the index at which it was found, or else the log's end, where nothing is.
func (c *checker) withIndex(a history.Append) history.Append {
	if a.Door != history.Kafka || a.Outcome != history.Saved {
		return a
	}
	if fate := c.fate(a.Name); fate.present {
		a.Index = fate.index
	} else if len(c.holes) > 0 {
		a.Index = c.holes[len(c.holes)-1]
	} else {
		a.Index = uint64(len(c.log))
	}
	return a
}

// withIndexes turns a read's offsets into indexes, and requires its entries to be the log's (promise 2).
func (c *checker) withIndexes(read history.Read) history.Read {
	indexOf := func(number uint64) uint64 { return number }
	if read.Stream != history.Everything {
		indexOf = func(offset uint64) uint64 { return c.indexOf(read.Stream, offset) }
	}
	if read.Position > 0 {
		c.requireSeen(read, indexOf(read.Position-1))
	}
	read.From, read.Position = indexOf(read.From), indexOf(read.Position)
	for i := range read.Entries {
		entry := &read.Entries[i]
		entry.Index = indexOf(entry.Index)
		held := c.at(entry.Index)
		if c.requireSeen(read, entry.Index) && entry.Intact && (held.Name != entry.Name || held.part != entry.Part) {
			c.broke(TwoOrders, "index %d is %+v, but %+v for Kafka at %v", entry.Index, held, *entry, read.Began)
		}
	}
	return read
}

func (c *checker) requireSeen(read history.Read, index uint64) bool {
	if index >= uint64(len(c.log)) {
		c.broke(TwoOrders, "Kafka's read of stream %d at %v went beyond the log", read.Stream, read.Began)
	}
	return c.at(index).seen
}

// indexOf is the index of a stream's entry, or of the first after it that was seen, or the log's end.
func (c *checker) indexOf(stream uint16, offset uint64) uint64 {
	indexes := c.streams[stream]
	at, _ := slices.BinarySearchFunc(indexes, offset, func(index, offset uint64) int {
		return cmp.Compare(uint64(c.log[index].offset), offset)
	})
	if at == len(indexes) {
		return uint64(len(c.log))
	}
	return indexes[at]
}

func (c *checker) checkCommittedOffset(a history.Append) {
	if c.CommittedOffsets++; a.Outcome == history.Denied {
		c.broke(Lost, "a group's committed offset: %+v", a)
	}
}
