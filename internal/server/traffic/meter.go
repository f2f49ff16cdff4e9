package traffic

import (
	"sync"

	"tideline/internal/core/wire"
)

// Meter counts for one session. A nil Meter counts nothing.
type Meter struct {
	table  *Table
	caller *counters

	mutex sync.Mutex
	runs  [directions]run
}

// run is the latest bytes that went one way, all of one topic.
type run struct {
	name  string
	topic *Topic
	bytes uint64

	// These are of earlier runs. All sessions may share the counters that they go to, so they wait for a scrape.
	callerBytes, otherBytes uint64
}

// NewMeter returns a meter that must be closed.
func (t *Table) NewMeter(caller Caller) *Meter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	meter := &Meter{table: t, caller: t.countersOf(caller)}
	t.meters[meter] = struct{}{}
	return meter
}

// CountAppend counts a valid append's batches, and returns the topic of the first, which answers for its failure.
func (m *Meter) CountAppend(request *wire.AppendRequest) (first *Topic) {
	if m == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i := range request.Batches {
		if m.add(Received, request.Batches[i].Stream, len(request.Batches[i].Batch)); i == 0 {
			first = m.runs[Received].topic
		}
	}
	return first
}

// CountEntries counts the batches that a reader is given.
func (m *Meter) CountEntries(entries *wire.Entries) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entries.BatchSizes(func(stream string, bytes int) { m.add(Sent, stream, bytes) })
}

// CountError counts a failure for the meter's caller.
func (m *Meter) CountError(reason string) {
	if m != nil {
		m.caller.countError(reason)
	}
}

// Find is a stream's topic. It adds no name to the table, so it is safe for a request that has not been checked.
func (m *Meter) Find(stream string) *Topic {
	if m == nil {
		return nil
	}
	return m.table.topics.find(TopicOf(stream))
}

func (m *Meter) add(direction Direction, stream string, bytes int) {
	run := &m.runs[direction]
	if name := TopicOf(stream); run.topic == nil || name != run.name || run.bytes >= sampleBytes {
		m.endRun(direction)
		run.name, run.topic = name, m.table.topics.findOrAdd(name)
	}
	run.bytes += uint64(bytes)
}

func (m *Meter) endRun(direction Direction) {
	ended, topics := &m.runs[direction], &m.table.topics
	if ended.topic == &topics.other {
		ended.otherBytes += ended.bytes
		topics.sample(ended.name, ended.bytes)
	} else if ended.topic != nil {
		ended.topic.bytes[direction].Add(ended.bytes)
	}
	ended.callerBytes += ended.bytes
	ended.name, ended.topic, ended.bytes = "", nil, 0
}

func (m *Meter) flush() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for direction := range directions {
		m.endRun(direction)
		m.caller.bytes[direction].Add(m.runs[direction].callerBytes)
		m.table.topics.other.bytes[direction].Add(m.runs[direction].otherBytes)
		m.runs[direction] = run{}
	}
}

// Close hands in what the meter has gathered.
func (m *Meter) Close() {
	if m == nil {
		return
	}
	m.table.mutex.Lock()
	defer m.table.mutex.Unlock()
	m.flush()
	delete(m.table.meters, m)
}
