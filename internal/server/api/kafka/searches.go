package kafka

import (
	"slices"
	"sync"

	"tideline/internal/core/wire"
)

const (
	// maxSearched bounds the partitions whose searches are remembered, to about 8 MB.
	maxSearched = 1 << 14
	// timesPerPartition is how many searches of one partition, for different times, can be remembered at once.
	timesPerPartition = 8
)

// searchProgress is a broker.Progress. To forget something only costs reading it again.
type searchProgress struct {
	mutex sync.Mutex
	// Each list has the latest to be used last.
	newer, older map[searched][]milestone
}

type searched struct {
	topic     string
	partition int
}

// milestone says that no record before the index is as late as the time, and so none is as late as any later time.
type milestone struct {
	time  int64
	index wire.Index
}

func (p *searchProgress) Advance(topic string, partition int, time int64, index wire.Index) wire.Index {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	key := searched{topic, partition}
	known, found := p.newer[key]
	if !found {
		known = p.older[key]
		delete(p.older, key)
		if p.newer == nil || len(p.newer) == maxSearched/2 {
			p.newer, p.older = make(map[searched][]milestone), p.newer
		}
	}
	for _, passed := range known {
		if passed.time <= time {
			index = max(index, passed.index)
		}
	}
	known = slices.DeleteFunc(known, func(passed milestone) bool { return passed.time == time })
	if len(known) == timesPerPartition {
		known = slices.Delete(known, 0, 1)
	}
	p.newer[key] = append(known, milestone{time, index})
	return index
}
