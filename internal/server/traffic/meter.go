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
	name        string
	topic       *Topic
	bytes       uint64
	callerBytes uint64 // Of earlier runs. Every session of a user shares its counters, so those are seldom touched.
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
	if ended := &m.runs[direction]; ended.topic != nil {
		m.table.topics.add(ended.name, ended.topic, direction, ended.bytes)
		*ended = run{callerBytes: ended.callerBytes + ended.bytes}
	}
}

func (m *Meter) flush() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for direction := range directions {
		m.endRun(direction)
		m.caller.bytes[direction].Add(m.runs[direction].callerBytes)
		m.runs[direction].callerBytes = 0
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
