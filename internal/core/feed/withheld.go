package feed

import (
	"slices"
	"time"

	"tideline/internal/core/wire"
)

// piecesPatience is how many times Config.Patience a linearizable request waits for a transaction's last piece.
const piecesPatience = 4

// withholding keeps readers from a transaction that is half published. See state.Withheld.
//
// A read stops short of it, and waits here. A linearizable request for an end waits too, since appends that have been acknowledged may
// lie among the pieces. The fan-out stage returns the reads that a piece concerns, and needs no word from here.
type withholding struct {
	*Feed
	from     wire.Index // Where the transaction that they all wait for begins.
	reads    []*read
	sweepAt  int // How many reads there may be before the closed ones are dropped.
	requests []barrier
}

// stopOf is the index at which a read of some subscriptions stops, or Forever.
func (w *withholding) stopOf(r *read, subscriptions []*subscription) wire.Index {
	withheld, stop := &w.state.Withheld, wire.Forever
	switch {
	case !withheld.Any() || r.seesWithheld:
	case r.wholeLog:
		stop = withheld.FromAnyOf(r.filter.Takes)
	default:
		for _, s := range subscriptions {
			if s.stream != "" && !r.ignores(s.stream) {
				stop = min(stop, withheld.From(s.stream))
			}
		}
	}
	return stop
}

// firstStopOf is stopOf for a read that has not begun, and so has yet to find its topics' partitions.
func (w *withholding) firstStopOf(r *read) wire.Index {
	if !w.state.Withheld.Any() {
		return wire.Forever
	}
	stop := w.stopOf(r, nil)
	for i := range r.subscriptions {
		if s := &r.subscriptions[i]; s.addressing == wire.AsTopic {
			stop = min(stop, w.state.Withheld.FromTopic(s.stream))
		} else if !r.wholeLog {
			stop = min(stop, w.stopOf(r, []*subscription{s}))
		}
	}
	return stop
}

// stopOfStreams is for the whole log if there are none.
func (w *withholding) stopOfStreams(streams []string) wire.Index {
	if len(streams) == 0 {
		return w.state.Withheld.From("")
	}
	stop := wire.Forever
	for _, stream := range streams {
		stop = min(stop, w.state.Withheld.From(stream))
	}
	return stop
}

// lowersEndsOf reports whether a catalog would have an end that is withheld, and that its asker cares about.
func (w *withholding) lowersEndsOf(request *wire.CatalogRequest) bool {
	withheld := &w.state.Withheld
	if request.EndsMayLag || !withheld.Any() {
		return false
	}
	return request.ListTopics || request.ListStreams || slices.ContainsFunc(request.Topics, func(topic string) bool {
		return withheld.FromTopic(topic) != wire.Forever
	})
}

// keeps takes a read that has come to its stop, and reports whether it has. Its subscriptions stay active.
func (w *withholding) keeps(r *read) bool {
	if wire.Index(r.from) < w.stopOf(r, r.active) {
		return false
	}
	if w.advance(); len(w.reads) >= w.sweepAt {
		w.reads = slices.DeleteFunc(w.reads, func(r *read) bool { return r.closed })
		w.sweepAt = 2*len(w.reads) + 1
	}
	r.queued, w.reads = true, append(w.reads, r)
	return true
}

// whenWhole is whenCurrent for a request that needs an end. The next transaction may have begun by then, but only after all that
// was acknowledged before the request came.
func (w *withholding) whenWhole(reader *Reader, linearizable bool, isWithheld func() bool, then func(refusal *wire.Result)) {
	w.whenCurrent(reader, linearizable, func(refusal *wire.Result) {
		if refusal != nil || !linearizable || !w.state.Withheld.Any() || !isWithheld() {
			then(refusal)
		} else if refusal = w.reserve(reader, barrierBytes); refusal != nil {
			then(refusal)
		} else {
			w.advance()
			w.requests = append(w.requests, barrier{reader: reader, deadline: w.now + piecesPatience*w.config.Patience, then: then})
		}
	})
}

// advance lets all go on once their transaction is whole, and refuses the requests that have waited too long.
func (w *withholding) advance() {
	if from := w.state.Withheld.From(""); from != w.from {
		reads, requests := w.reads, w.requests
		w.from, w.reads, w.requests, w.sweepAt = from, nil, nil, 0
		for _, r := range reads {
			w.release(r)
		}
		for _, request := range requests {
			w.free(request.reader, barrierBytes)
			request.then(nil)
		}
	}
	for len(w.requests) > 0 && w.requests[0].deadline <= w.now {
		request := w.requests[0]
		w.requests[0], w.requests = barrier{}, w.requests[1:]
		w.free(request.reader, barrierBytes)
		request.then(&wire.Result{Code: wire.Unavailable, Detail: "a large transaction is still being published here: ask again"})
	}
}

func (w *withholding) wakeAt(limit time.Duration) time.Duration {
	if len(w.requests) > 0 {
		return min(limit, w.requests[0].deadline)
	}
	return limit
}
