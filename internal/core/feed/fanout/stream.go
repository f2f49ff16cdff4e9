package fanout

import "tideline/internal/core/wire"

// run is some batches of one stream that no read has been sent a part of. Runs are chained in the log's order, and a stream
// points only to its last. So one is garbage, and lets go of its frames, as soon as its last reader has passed it.
type run struct {
	batches []wire.Delivery
	bytes   int
	next    *run
}

// stream is what the readers of one stream share. A batch is added once, however many they are.
type stream struct {
	name string
	open *run // Takes new batches. It is empty if any subscription is parked.
	// subscriptions[:awake] are listed in their reads' fed. The rest are parked.
	subscriptions []*subscription
	awake         int
	runLength     int // Of the last run that was closed.
}

// subscription is a read's place in one stream.
type subscription struct {
	read   *read
	stream *stream
	unsent *run
	slot   int // In stream.subscriptions.
}

func newStream(name string) *stream { return &stream{name: name, open: new(run)} }

func (s *stream) add(delivery wire.Delivery) {
	if s.open.batches == nil {
		s.open.batches = make([]wire.Delivery, 0, s.runLength+s.runLength/4+1)
	}
	s.open.batches = append(s.open.batches, delivery)
	s.open.bytes += len(delivery.Batch)
}

// cut returns an empty run, with which the stream's next batch will begin.
func (s *stream) cut() *run {
	if closed := s.open; len(closed.batches) > 0 {
		s.open, s.runLength = new(run), len(closed.batches)
		closed.next = s.open
	}
	return s.open
}

func (s *stream) join(sub *subscription) {
	sub.stream, sub.unsent, sub.slot = s, s.cut(), len(s.subscriptions)
	s.subscriptions = append(s.subscriptions, sub)
}

// park moves an awake subscription past all of its stream's batches.
func (s *stream) park(sub *subscription) {
	sub.unsent = s.cut()
	s.awake--
	s.swap(sub.slot, s.awake)
}

func (s *stream) leave(sub *subscription) {
	if sub.slot < s.awake {
		s.park(sub)
	}
	last := len(s.subscriptions) - 1
	s.swap(sub.slot, last)
	s.subscriptions[last] = nil
	s.subscriptions = s.subscriptions[:last]
}

func (s *stream) swap(i, j int) {
	all := s.subscriptions
	all[i], all[j] = all[j], all[i]
	all[i].slot, all[j].slot = i, j
}
