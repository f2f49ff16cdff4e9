package feed

import (
	"cmp"
	"slices"

	"tideline/internal/core/wire"
)

// subscription is a read's interest in one stream. It is either active, which means that the read's next pull looks at
// the stream, or parked on the stream's waitlist. So a commit costs nothing for reads that already have something to
// send, and a pull costs nothing for streams that are quiet.
type subscription struct {
	read   *read
	stream string // The empty name stands for any entry.

	addressing    wire.Addressing
	lastPartition int // With wire.AsTopic, the highest that the read is subscribed to.

	parked         bool
	previous, next *subscription // Its neighbours on the waitlist.
}

// newSubscriptions takes a read's names. None means the whole log.
func newSubscriptions(r *read, addresses []wire.Address) []subscription {
	subscriptions := addSubscriptions(r, make([]subscription, 0, len(addresses)+1), addresses)
	// A read with an end must see that end pass, whichever stream's entry brings it.
	if r.wholeLog || r.until != wire.Forever {
		subscriptions = append(subscriptions, subscription{read: r})
	}
	return subscriptions
}

// addSubscriptions sorts them by stream. Of those for one stream it keeps the widest addressing, so that a topic is read whole.
func addSubscriptions(r *read, subscriptions []subscription, addresses []wire.Address) []subscription {
	for _, address := range addresses {
		subscriptions = append(subscriptions, subscription{read: r, stream: address.Name, addressing: address.Addressing})
	}
	slices.SortFunc(subscriptions, func(a, b subscription) int {
		return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(b.addressing, a.addressing))
	})
	return slices.CompactFunc(subscriptions, func(a, b subscription) bool { return a.stream == b.stream })
}

// Grew notes that a stream has new committed entries.
func (f *Feed) Grew(stream string) {
	s := f.waitlists[stream]
	if s == nil {
		return
	}
	delete(f.waitlists, stream)
	for s != nil {
		next := s.next
		s.parked, s.previous, s.next = false, nil, nil
		f.activate(s)
		s = next
	}
}

func (f *Feed) activate(s *subscription) {
	r := s.read
	r.active = append(r.active, s)
	if !r.queued {
		f.release(r)
	}
}

func (f *Feed) activateAll(r *read) {
	for i := range r.subscriptions {
		if s := &r.subscriptions[i]; s.parked {
			f.unpark(s)
			f.activate(s)
		}
	}
}

func (f *Feed) park(s *subscription) {
	s.parked = true
	s.next = f.waitlists[s.stream]
	if s.next != nil {
		s.next.previous = s
	}
	f.waitlists[s.stream] = s
}

func (f *Feed) unpark(s *subscription) {
	switch {
	case s.previous != nil:
		s.previous.next = s.next
	case s.next != nil:
		f.waitlists[s.stream] = s.next
	default:
		delete(f.waitlists, s.stream)
	}
	if s.next != nil {
		s.next.previous = s.previous
	}
	s.parked, s.previous, s.next = false, nil, nil
}

func (r *read) makeAllActive() {
	r.active = make([]*subscription, len(r.subscriptions))
	for i := range r.subscriptions {
		r.active[i] = &r.subscriptions[i]
	}
}

// subscribe makes all of a new read's subscriptions active, and adds it to the list of reads.
func (f *Feed) subscribe(r *read) {
	r.makeAllActive()
	r.older = f.newest
	if r.older != nil {
		r.older.newer = r
	}
	f.newest = r
}

func (f *Feed) unparkAll(r *read) {
	for i := range r.subscriptions {
		if s := &r.subscriptions[i]; s.parked {
			f.unpark(s)
		}
	}
}

// unsubscribe undoes subscribe. The read may never have begun.
func (f *Feed) unsubscribe(r *read) {
	f.unparkAll(r)
	r.subscriptions, r.active = nil, nil
	if r.older != nil {
		r.older.newer = r.newer
	}
	if r.newer != nil {
		r.newer.older = r.older
	} else if f.newest == r {
		f.newest = r.older
	}
	r.older, r.newer = nil, nil
}
