package replica

import (
	"iter"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/core/write/proxy"
)

// stretch is some writes that lie together in one user's bundle. It is what is queued, decided and answered. Under a normal load it is
// a whole bundle. It is cut where a frame or a turn ends, and around any write that needs attention of its own.
type stretch struct {
	bundle    *wire.UserBundle
	from, to  int
	size      int // The sum of their weights.
	arrivedAt time.Duration
	waited    time.Duration // Before it was forwarded.
	serial    uint64        // Its place in the order of arrival, which the queue gives it.
	via       proxy.Run     // Zero if they came from this node's own clients.
}

// origin is a client's connection to this node, or if via is set, to that run of a proxy.
type origin struct {
	connection Connection
	via        proxy.Run
}

// arrive takes a bundle over.
func (r *router) arrive(bundle *wire.UserBundle, via proxy.Run) stretch {
	bundle.Prefetch()
	bundle.Unspent = bundle.Len()
	return stretch{bundle: bundle, to: bundle.Len(), size: bundle.Weight, arrivedAt: r.now, via: via}
}

// take queues a bundle's plain appends as they lie together, if all is as usual. It yields each other write in its place.
func (r *router) take(bundle *wire.UserBundle, via proxy.Run, isUsual bool) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		for rest := r.arrive(bundle, via); rest.len() > 0; {
			if isUsual && rest.whole(0) == nil {
				r.writes.queue.push(rest.cutPlain())
			} else if !yield(rest.cut(1)) {
				return
			}
		}
	}
}

func (s *stretch) len() int { return s.to - s.from }

func (s *stretch) isLocal() bool { return s.via.Node == 0 }

func (s *stretch) user() string { return s.bundle.Owner() }

// origin, firstSize and request are the first write's.
func (s *stretch) origin() origin {
	return origin{Connection(s.bundle.Senders[s.from].Connection), s.via}
}

func (s *stretch) firstSize() int { return s.bundle.Senders[s.from].Weight }

// request allocates for a plain append.
func (s *stretch) request() wire.Write { return s.bundle.Write(s.from) }

// whole is a write that is no plain append, or else nil.
func (s *stretch) whole(i int) wire.Write {
	if s.bundle.IsPlain() {
		return nil
	}
	return s.bundle.WholeAt(s.from + i)
}

// cut takes the first writes off.
func (s *stretch) cut(count int) stretch {
	first := *s
	switch first.to = s.from + count; first.to {
	case s.to:
	case s.from + 1:
		first.size = s.bundle.Senders[s.from].Weight
	case s.to - 1: // Or to shed writes from the end, one by one, would be quadratic.
		first.size -= s.bundle.Senders[first.to].Weight
	default:
		first.size = 0
		for _, sender := range s.bundle.Senders[first.from:first.to] {
			first.size += sender.Weight
		}
	}
	s.from, s.size = first.to, s.size-first.size
	return first
}

// cutPlain takes off the plain appends with which the stretch begins.
func (s *stretch) cutPlain() stretch {
	if s.bundle.IsPlain() {
		return s.cut(s.len())
	}
	count := 0
	for count < s.len() && s.whole(count) == nil {
		count++
	}
	return s.cut(count)
}

// cutConnection takes off the first write, and those behind it that its connection sent.
func (s *stretch) cutConnection() stretch {
	senders, count := s.bundle.Senders[s.from:s.to], 1
	for count < len(senders) && senders[count].Connection == senders[0].Connection {
		count++
	}
	return s.cut(count)
}

// spend gives a door its bundle back once no write of it is needed. One that is never spent is merely collected.
func (w *writes) spend(s stretch) {
	if s.bundle.Unspent -= s.len(); s.bundle.Unspent == 0 && s.bundle.Door != nil {
		w.spent = append(w.spent, s.bundle)
	}
}
