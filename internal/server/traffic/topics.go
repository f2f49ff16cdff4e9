package traffic

import (
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A full table samples the topics that it lacks, at most once in sampleEvery. One that is in samplesToEnter of the last
	// keptSamples takes the place of the quietest. So a busy topic gets in, and a million quiet ones make no new series.
	sampleEvery    = time.Second
	sampleBytes    = 64 << 10
	keptSamples    = 32
	samplesToEnter = 3
)

// TopicOf is the name under which a stream is counted: "orders" for "orders#3", and "shipment/" for "shipment/4711".
func TopicOf(stream string) string {
	for i := range len(stream) {
		switch stream[i] {
		case '#':
			return stream[:max(i, 1)]
		case '/', ':':
			return stream[:i+1]
		}
	}
	return stream
}

// Topic is the counters of one topic.
type Topic struct {
	counters
	bytesAtReview uint64 // The table's mutex guards it.
}

// CountError does nothing for a nil topic.
func (t *Topic) CountError(reason string) {
	if t != nil {
		t.countError(reason)
	}
}

type topicTable struct {
	named atomic.Pointer[map[string]*Topic] // A map is never changed once it is here.
	other Topic

	mutex     sync.Mutex
	samples   [keptSamples]string
	sampled   int
	sampledAt time.Time
}

func (t *topicTable) current() map[string]*Topic {
	if named := t.named.Load(); named != nil {
		return *named
	}
	return nil
}

func (t *topicTable) find(name string) *Topic {
	if topic := t.current()[name]; topic != nil {
		return topic
	}
	return &t.other
}

// findOrAdd gives a topic counters of its own while there is room.
func (t *topicTable) findOrAdd(name string) *Topic {
	if topic := t.find(name); topic != &t.other || len(t.current()) == MaxRows || name == Other {
		return topic
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.current()) < MaxRows {
		t.insert(name)
	}
	return t.find(name)
}

// insert needs the mutex.
func (t *topicTable) insert(name string) {
	if t.current()[name] != nil || name == Other {
		return
	}
	named := make(map[string]*Topic, len(t.current())+1)
	maps.Copy(named, t.current())
	if len(named) == MaxRows {
		delete(named, quietest(named))
	}
	named[strings.Clone(name)] = new(Topic)
	t.named.Store(&named)
}

// quietest is the topic that has had the fewest bytes since the last call.
func quietest(named map[string]*Topic) (found string) {
	least := uint64(math.MaxUint64)
	for name, topic := range named {
		bytes := topic.bytes[Received].Load() + topic.bytes[Sent].Load()
		if lately := bytes - topic.bytesAtReview; lately < least {
			found, least = name, lately
		}
		topic.bytesAtReview = bytes
	}
	return found
}

// sample is told of bytes that were counted as Other.
func (t *topicTable) sample(name string, bytes uint64) {
	if rand.Uint64N(sampleBytes) >= bytes { // A fixed stride can fall into step with steady traffic.
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.sampledAt) < sampleEvery {
		return
	}
	t.samples[t.sampled%keptSamples], t.sampledAt = strings.Clone(name), time.Now()
	t.sampled++
	times := 0
	for _, sample := range t.samples {
		if sample == name {
			times++
		}
	}
	if times >= samplesToEnter {
		t.insert(name)
	}
}

func (t *topicTable) snapshot() map[string]Usage {
	usages := map[string]Usage{Other: t.other.usage()}
	for name, topic := range t.current() {
		usages[name] = topic.usage()
	}
	return usages
}
