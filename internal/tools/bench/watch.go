package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"tideline/internal/core/wire"
)

const (
	surveyEvery   = 50 * time.Millisecond
	surveyTimeout = 200 * time.Millisecond
)

// survey is what the replicas said at about one time. Those that did not answer are missing.
type survey struct {
	at    time.Duration
	views map[wire.NodeID]ReplicaView
}

// leader is the replica that claims the latest term, or 0.
func (s survey) leader() (leader wire.NodeID, term wire.Term) {
	for id, view := range s.views {
		if view.Leads && view.Term > term {
			leader, term = id, view.Term
		}
	}
	return leader, term
}

func (s survey) mostEntries() (most wire.Index) {
	for _, view := range s.views {
		most = max(most, view.Entries)
	}
	return most
}

// watch keeps surveys of the cluster, from which lag, elections and recoveries are worked out afterwards.
type watch struct {
	mutex   sync.Mutex
	surveys []survey
}

func (r *run) watchReplicas(ctx context.Context) {
	for {
		taken := r.survey(ctx)
		r.watch.mutex.Lock()
		r.watch.surveys = append(r.watch.surveys, taken)
		r.watch.mutex.Unlock()
		if !r.sleepUntil(ctx, taken.at+surveyEvery) {
			return
		}
	}
}

// holders lists all that have a copy of the log: the replicas, and then the relays.
func (r *run) holders() []wire.NodeID { return slices.Concat(r.system.Replicas(), r.relays) }

func (r *run) survey(ctx context.Context) survey {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	taken := survey{at: r.now(), views: make(map[wire.NodeID]ReplicaView)}
	var mutex sync.Mutex
	var asking sync.WaitGroup
	for _, id := range r.holders() {
		asking.Go(func() {
			if view, err := r.system.Inspect(ctx, id); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				taken.views[id] = view
			}
		})
	}
	asking.Wait()
	return taken
}

// awaitFormatting lets new replicas write out their first segments, as they would between being installed and used.
// It gives up on a cluster that others keep too busy for that.
func (r *run) awaitFormatting(ctx context.Context) {
	r.setProgress(func() string { return "waiting for the replicas to format their first segments" })
	for deadline := r.now() + 2*patience; r.now() < deadline; {
		formatting := false
		for _, view := range r.survey(ctx).views {
			formatting = formatting || view.Formatting
		}
		if !formatting || !r.sleepUntil(ctx, r.now()+surveyEvery) {
			return
		}
	}
}

func (w *watch) all() []survey {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.surveys
}

func (w *watch) latest() survey {
	if surveys := w.all(); len(surveys) > 0 {
		return surveys[len(surveys)-1]
	}
	return survey{}
}

// elections lists when each new leader was first seen.
func (w *watch) elections() (times []time.Duration) {
	var latest wire.Term
	for _, taken := range w.all() {
		if _, term := taken.leader(); term > latest {
			if latest != 0 {
				times = append(times, taken.at)
			}
			latest = term
		}
	}
	return times
}

// greatestLag is the most entries by which a replica trailed, and the most bytes of older log that it lacked.
// While a replica is silent, its last word stands.
func (w *watch) greatestLag(id wire.NodeID, from, until time.Duration) (entries, bytes uint64) {
	var last ReplicaView
	for _, taken := range w.all() {
		if view, answered := taken.views[id]; answered {
			last = view
		}
		if from <= taken.at && taken.at <= until {
			entries = max(entries, uint64(max(taken.mostEntries(), last.Entries)-last.Entries))
			bytes = max(bytes, last.MissingBytes)
		}
	}
	return entries, bytes
}

// levelAt is when a replica was first seen, after some time, to be trusted and to hold all that any replica had held
// one survey earlier.
func (w *watch) levelAt(id wire.NodeID, after time.Duration) (at time.Duration, level bool) {
	var most wire.Index
	for _, taken := range w.all() {
		if view := taken.views[id]; taken.at >= after && view.Trusted && view.MissingBytes == 0 && view.Entries >= most {
			return taken.at, true
		}
		most = max(most, taken.mostEntries())
	}
	return 0, false
}
