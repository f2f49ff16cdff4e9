// Package traffic counts the bytes and errors of one node's clients, by user and protocol and by topic.
//
// Each session has a Meter of its own, which adds to the shared counters only when its topic changes or it has gathered many
// bytes. There is a fixed number of counters, however many users and streams there are.
package traffic

import (
	"maps"
	"sync"
	"sync/atomic"
)

const (
	// MaxRows bounds the callers that are counted by name, and also the topics.
	MaxRows = 1000
	// Other stands for the users or topics that are not counted by name. No user or topic can have this name.
	Other = "(other)"
)

// Protocol is how a client reached the node.
type Protocol string

// The protocols.
const (
	Native Protocol = "native"
	Kafka  Protocol = "kafka"
	HTTP   Protocol = "http"
)

// Direction is which way bytes went.
type Direction int

// The directions, as the node sees them.
const (
	Received Direction = iota
	Sent
	directions
)

// Caller is one user at one protocol. Without security the user is "".
type Caller struct {
	User     string
	Protocol Protocol
}

// Usage is what has been counted for a caller or a topic.
type Usage struct {
	Bytes  [directions]uint64
	Errors map[string]uint64 // By reason.
}

type counters struct {
	bytes [directions]atomic.Uint64

	mutex  sync.Mutex
	errors map[string]uint64
}

func (c *counters) countError(reason string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.errors == nil {
		c.errors = make(map[string]uint64)
	}
	c.errors[reason]++
}

func (c *counters) usage() Usage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Usage{[directions]uint64{c.bytes[Received].Load(), c.bytes[Sent].Load()}, maps.Clone(c.errors)}
}

// Table holds a node's counters. Its zero value is ready, and it may be used from any goroutine.
type Table struct {
	topics topicTable

	mutex   sync.Mutex
	callers map[Caller]*counters
	meters  map[*Meter]struct{}
}

// countersOf needs the mutex.
func (t *Table) countersOf(caller Caller) *counters {
	if t.callers == nil {
		t.callers, t.meters = make(map[Caller]*counters), make(map[*Meter]struct{})
	}
	if t.callers[caller] == nil && len(t.callers) >= MaxRows {
		caller.User = Other
	}
	if t.callers[caller] == nil {
		t.callers[caller] = new(counters)
	}
	return t.callers[caller]
}

// CountError counts a failure that no Meter has counted for its caller.
func (t *Table) CountError(caller Caller, reason string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.countersOf(caller).countError(reason)
}

// Snapshot includes all that open meters have gathered.
func (t *Table) Snapshot() (callers map[Caller]Usage, topics map[string]Usage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for meter := range t.meters {
		meter.flush()
	}
	callers = make(map[Caller]Usage, len(t.callers))
	for caller, counted := range t.callers {
		callers[caller] = counted.usage()
	}
	return callers, t.topics.snapshot()
}
