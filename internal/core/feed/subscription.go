package feed

import (
	"slices"

	"tideline/internal/core/wire"
)

// subscription is a read's interest in one stream. It is either active, which means that the read's next pull looks at
// the stream, or parked on the stream's waitlist. So a commit costs nothing for reads that already have something to
// send, and a pull costs nothing for streams that are quiet.
type subscription struct {
	read   *read
	stream string // The empty name stands for any entry.

	parked         bool
	previous, next *subscription // Its neighbours on the waitlist.
}

// newSubscriptions sorts the streams. None means the whole log.
func newSubscriptions(r *read, streams []string) []subscription {
	slices.Sort(streams)
	streams = slices.Compact(streams)
	subscriptions := make([]subscription, 0, len(streams)+1)
	for _, stream := range streams {
		subscriptions = append(subscriptions, subscription{read: r, stream: stream})
	}
	// A read with an end must see that end pass, whichever stream's entry brings it.
	if r.wholeLog || r.until != wire.Forever {
		subscriptions = append(subscriptions, subscription{read: r})
	}
	return subscriptions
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

// subscribe makes all of a new read's subscriptions active, and adds it to the list of reads.
func (f *Feed) subscribe(r *read) {
	r.active = make([]*subscription, len(r.subscriptions))
	for i := range r.subscriptions {
		r.active[i] = &r.subscriptions[i]
	}
	r.older = f.newest
	if r.older != nil {
		r.older.newer = r
	}
	f.newest = r
}

// unsubscribe undoes subscribe. The read may never have begun.
func (f *Feed) unsubscribe(r *read) {
	for i := range r.subscriptions {
		if s := &r.subscriptions[i]; s.parked {
			f.unpark(s)
		}
	}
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
