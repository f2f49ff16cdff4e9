package session

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tideline/internal/core/base/slotindex"
	"tideline/internal/core/storage/coldrows"
	"tideline/internal/core/wire"
)

// The leader's turn is its scarcest thing, and an append whose stream's row is on disk would pass through it twice. So a poller
// puts such appends in a bundle of their own, and another goroutine finds their rows before it hands that over. Only the same
// sessions' later requests wait behind it.
//
// All of this is only for speed. The replica fetches any row that has not come with its append, and judges those that have.

const (
	// A lookup reads one block at a time, so it has few names, and many run at once. Beyond that, users take turns in the replica.
	lookupNames, mostLookups = 16, 128
	// After lookupPatience the appends go on without their rows. The replica knows what to tell clients of a slow disk.
	lookupPatience = 20 * time.Millisecond
)

// Lookups finds cold rows for all of a hub's pollers.
type Lookups struct {
	// Search is coldrows.View.Search on this node's disk. It must be set before the first Follow.
	Search func(view *coldrows.View, wanted []wire.FoundRow) wire.FoundRows

	guide   atomic.Pointer[guide]
	running atomic.Int32
}

// guide is where to search, and a guess at which names need no search: those that pollers have seen in the generations that are in
// memory. That costs the replica nothing to keep.
type guide struct {
	view         *coldrows.View
	young, older func() *seenNames // Each is made by the first poller to need it. Older may be nil.
}

// Follow takes the replica's view after each turn, or nil if nothing should be looked up.
func (l *Lookups) Follow(view *coldrows.View) {
	last := l.guide.Load()
	if last == nil && view == nil || last != nil && last.view == view {
		return
	}
	next := &guide{view: view, young: sync.OnceValue(func() *seenNames { return new(seenNames) })}
	switch {
	case view == nil:
		next = nil
	case last == nil:
	case view.Generation == last.view.Generation:
		next.young, next.older = last.young, last.older
	case view.IsFlushing:
		next.older = last.young
	default:
		next.young = last.young
	}
	l.guide.Store(next)
}

// isUnseen also notes that the name is on its way into memory.
func (g *guide) isUnseen(name string) bool {
	hash := slotindex.Of(name)
	word, bits := hash>>32%seenWords, uint64(1)<<(hash%64)|1<<(hash>>6%64)|1<<(hash>>12%64)|1<<(hash>>18%64)
	young := &g.young()[word]
	if young.Load()&bits == bits {
		return false
	}
	young.Or(bits)
	return g.older == nil || g.older()[word].Load()&bits != bits
}

// seenNames is a Bloom filter of 4 MiB. With a generation's million names, it takes about one in 1,000 others for seen.
type seenNames [seenWords]atomic.Uint64

const seenWords = 1 << 19

// appendUnseen adds to a list those of an append's streams that should be looked up.
func (l *Lookups) appendUnseen(names []string, request *wire.AppendRequest) []string {
	g := l.guide.Load()
	if g == nil || len(request.Batches) > wire.MaxPlainBatches {
		return names
	}
	for i := range request.Batches {
		if name := request.Batches[i].Stream; g.isUnseen(name) && l.running.Load() < mostLookups {
			names = append(names, strings.Clone(name)) // The request is used again.
		}
	}
	return names
}

// lookup holds one bundle back until its rows have been found, and the earlier bundles of its sessions have gone.
type lookup struct {
	wanted []wire.FoundRow
	gone   chan struct{} // Closed once the replica's inbox has the bundle.

	mutex  sync.Mutex
	bundle *bundle // Nil until it has begun, and once it has gone.
	after  []*lookup
}

func newLookup() *lookup { return &lookup{gone: make(chan struct{})} }

// isPending may be asked of nil.
func (k *lookup) isPending() bool {
	if k == nil {
		return false
	}
	select {
	case <-k.gone:
		return false
	default:
		return true
	}
}

// add is for each of the bundle's appends. Earlier is the last lookup of its session, if any.
func (k *lookup) add(write int, names []string, earlier *lookup) {
	for _, name := range names {
		k.wanted = append(k.wanted, wire.FoundRow{Write: write, LoadedRow: wire.LoadedRow{Name: name}})
	}
	if earlier != k && earlier.isPending() && !slices.Contains(k.after, earlier) {
		k.after = append(k.after, earlier)
	}
}

func (l *Lookups) begin(k *lookup, b *bundle) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.bundle = b
	after := k.after
	l.running.Add(1)
	go func() {
		defer l.running.Add(-1)
		defer time.AfterFunc(lookupPatience, k.hurry).Stop()
		var found wire.FoundRows
		if g := l.guide.Load(); g != nil && len(k.wanted) > 0 {
			found = l.Search(g.view, k.wanted)
		}
		for _, earlier := range after {
			<-earlier.gone
		}
		k.finish(found)
	}()
}

// hurry hands the bundle over at once, with no rows, unless it has gone.
func (k *lookup) hurry() { k.finish(wire.FoundRows{}) }

func (k *lookup) finish(found wire.FoundRows) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.bundle == nil {
		return
	}
	for _, earlier := range k.after {
		earlier.hurry()
	}
	k.bundle.Found = found
	k.bundle.enterInbox()
	k.bundle, k.after = nil, nil
	close(k.gone)
}
