package feed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/storage/packs"
	"tideline/internal/core/wire"
)

var errGone = errors.New("the read starts at entries that the retention rule has deleted")

// errMayBeGone is an errGone of which the pull cannot tell whether those entries went before the read's Since.
var errMayBeGone = fmt.Errorf("%w, and this node cannot tell whether the read has missed any", errGone)

// deliveryFraming is about what a delivery takes besides its batch and the name of its stream.
const deliveryFraming = 16

// maxChunkBatches bounds the batches in one chunk, since tiny ones cost far more time than bytes.
const maxChunkBatches = 4096

// maxMerges is how often one pull sorts what it has found in order to narrow its search. See [pull.gather].
const maxMerges = 8

// cursor is where a read stands. After its first message the origin is always FromIndex.
type cursor struct {
	wholeLog    bool
	stripe      bool // See wire.ReadRequest.Stripe.
	firstStripe bool
	skips
	// goneBefore lets it pass what the operator's rule had deleted when it began. See goneAtOutset.
	goneBefore wire.Position
	origin     wire.Origin
	from       uint64
	until      wire.Index
}

// pull is the making of one message, or of a few that follow one another. It holds only snapshots, so any thread can run it.
type pull struct {
	cursor
	streams    []string      // Those that may have entries for it. The empty name is the whole log.
	trees      []index.Tree  // One for each stream.
	views      []packs.View  // Likewise, or none. See packed.go.
	filter     wire.Filter   // Only for those.
	starts     []wire.Offset // See startOf.
	removed    wire.Removals // What look has leapt over.
	before     wire.Removals // See noteEarlier.
	end        wire.Index
	stopsShort bool       // Of a transaction that is half published,
	stop       wire.Index // which begins here.
	floor      wire.Position
	budget     int
	standIns   map[wire.Position]index.StandIn
	refusal    *wire.Result // If it is set, the pull only fails.
	givenUp    wire.Spans   // Only if it may pass over those.
	// meetsTrims has a read from the oldest begin with the entries that are trimmed.
	meetsTrims bool
	// mayHaveExpired has it begin at index 0, unless all that these have lost lay before their former floors.
	mayHaveExpired []ownStream
	// needsLosses says that it matters whose entries a gap of the whole log had.
	needsLosses bool
	// These judge a loss that is vague.
	since, lastRemoval wire.Position
	acquittal          acquittal
	// onlyLooks marks the pull of an inquiry.
	onlyLooks bool
	// doubtsExpiry says that it begins at index 0 only because it cannot tell what has expired since the read's Since.
	doubtsExpiry bool
	// leastCost is what the smallest batch takes from the budget.
	leastCost int
	// isLate, if it is set, can end a look before its budget does.
	isLate func() bool
	// These are for prefetchViews.
	rounds           int
	rehearsal        *rehearsal
	followsEmptyTurn bool
	// work counts the pointers and batches that it has looked at.
	work int
	workspace
}

func (p *pull) include(stream string, tree index.Tree) {
	p.streams = append(p.streams, stream)
	p.trees = append(p.trees, tree)
}

// workspace is what pulls on the replica's own thread keep from one to the next. A job starts with none.
type workspace struct {
	matches  []found
	pointers []index.Pointer
	contents contents
	blocks   *index.BlockCache
}

// found is a pointer, and which of the read's streams it belongs to.
type found struct {
	index.Pointer
	stream int
}

// parcel is what one message is to hold: all of the read's entries in [from, next).
type parcel struct {
	matches    []found
	from, next wire.Index
}

// endBefore leaves out the matches from a position on, unless that would be all of them.
func (one parcel) endBefore(at wire.Position) parcel {
	count := sort.Search(len(one.matches), func(i int) bool { return one.matches[i].At >= at })
	if count == 0 || count == len(one.matches) {
		return one
	}
	return parcel{one.matches[:count], one.from, one.matches[count].First()}
}

func (p *pull) run(source index.Source) (wire.Entries, error) {
	whole, err := p.look(source)
	if err != nil {
		return wire.Entries{}, err
	}
	return p.fetch(source, whole)
}

// prefetchIndex takes a round trip to read many of the blocks that look will need. It reports whether to call it again.
func (p *pull) prefetchIndex(source *tracker) bool {
	return p.rounds == 0 && p.prefetchTrees(source) || len(p.views) > 0 && p.prefetchViews(source)
}

func (p *pull) prefetchTrees(source *tracker) bool {
	from := wire.Index(p.from)
	if p.origin == wire.FromOldest {
		from = 0
	} else if p.origin != wire.FromIndex {
		return p.seekOneLevel(source)
	}
	batches := func(first index.Pointer) int { return p.budget / len(p.trees) / max(p.leastCost, int(first.Length)) }
	hasRead, err := index.Prefetch{Memo: source, From: from, Until: p.until, Floor: p.floor, Batches: batches}.Step(p.trees)
	return hasRead && err == nil && !source.isFull()
}

// seekOneLevel is prefetchIndex for a search by offset or time, which follows one path.
func (p *pull) seekOneLevel(source *tracker) bool {
	_, err := p.locate(oneTrip{source, len(source.known)})
	return errors.Is(err, errPaused) && !source.isFull()
}

// look reads only the index.
func (p *pull) look(source index.Source) (whole parcel, err error) {
	if p.refusal != nil {
		return whole, refusal{p.refusal}
	}
	if whole.from, err = p.locate(source); err == nil {
		p.before = p.before.Within(0, whole.from)
		whole.matches, whole.next, err = p.gather(source, whole.from)
	}
	if p.doubtsExpiry && errors.Is(err, errGone) {
		err = errMayBeGone
	} else if p.onlyLooks {
		whole = p.withoutBatches(whole)
	}
	return whole, err
}

func (p *pull) fetch(source index.Source, one parcel) (wire.Entries, error) {
	deliveries, err := p.assemble(source, one.matches, one.from, one.next)
	entries := wire.Entries{From: one.from, Next: one.next, Until: p.until}
	if p.stripe && !p.firstStripe && len(deliveries) > 0 && deliveries[0].Index < one.from {
		deliveries = deliveries[1:]
	}
	if p.stripe && len(deliveries) > 0 {
		last := deliveries[len(deliveries)-1]
		entries.Next = max(entries.Next, last.Index+wire.Index(last.Batch.Count()))
	}
	entries.Removed, entries.Before = p.removed.Within(one.from, one.next), p.before
	if p.wholeLog {
		entries.LendDensely(deliveries)
	} else {
		entries.Lend(deliveries)
	}
	return entries, err
}

// fetchTogether makes a message of each parcel with a single Fetch, so that the source can merge neighbouring reads.
func (p *pull) fetchTogether(source index.Source, parcels []parcel, messages []wire.Entries) error {
	var pointers []index.Pointer
	for _, one := range parcels {
		for _, match := range one.matches {
			pointers = append(pointers, match.Pointer)
		}
	}
	pieces, err := index.FetchUnordered(source, pointers, p.check())
	if err != nil {
		return err
	}
	for i, one := range parcels {
		messages[i], err = p.fetch(fetched(pieces[:len(one.matches)]), one)
		if err != nil {
			return err
		}
		pieces = pieces[len(one.matches):]
	}
	return nil
}

// fetched is an index.Source for the pointers of one parcel, whose pieces have already been read and checked.
type fetched [][]byte

func (f fetched) Fetch([]index.Pointer, index.Check) ([][]byte, error) { return f, nil }

// check is how to verify what the read's pointers lead to.
func (p *pull) check() index.Check {
	if p.wholeLog {
		return index.IsFrame
	}
	return index.IsBatch
}

// split makes parcels that each end with the match that reaches a size.
func (p *pull) split(whole parcel, bytes int) []parcel {
	size := 0
	return p.splitWhen(whole, func(match found) bool {
		if size += p.cost(match); size >= bytes {
			size = 0
		}
		return size == 0
	})
}

// splitWhen shows fills each match in turn, and ends a parcel with any that fills it.
func (p *pull) splitWhen(rest parcel, fills func(found) bool) (parcels []parcel) {
	for i := 0; i < len(rest.matches); i++ {
		if fills(rest.matches[i]) && i < len(rest.matches)-1 {
			boundary := rest.matches[i].End.Index
			parcels = append(parcels, parcel{rest.matches[:i+1], rest.from, boundary})
			if slices.ContainsFunc(p.removed, func(r wire.Removal) bool { return r.From < boundary && boundary < r.Until }) {
				return parcels // Only another look can tell whether the rest of that range has any entry.
			}
			rest, i = parcel{rest.matches[i+1:], boundary, rest.next}, -1
		}
	}
	return append(parcels, rest)
}

// locate turns the cursor's origin into an index.
func (p *pull) locate(source index.Source) (wire.Index, error) {
	if p.origin == wire.FromIndex {
		return wire.Index(p.from), nil
	}
	if len(p.mayHaveExpired) > 0 {
		if may, err := p.mayHaveLostToExpiry(source); may || err != nil {
			return 0, err
		}
	}
	if len(p.views) > 0 {
		return p.locateInViews(source)
	}
	start, startPointer := p.end, index.Pointer{}
	oldest, hasExpired := wire.Offset(0), false
	walk := index.Walk{
		Source: source, Blocks: p.blocks, Floor: p.floor, StandIns: p.standIns,
		Wanted: func(end index.Place) bool { return end.Offset > oldest },
		Gone: func() error {
			hasExpired = true
			return nil
		},
		Visit: func(first index.Pointer) bool {
			start, startPointer = min(start, indexOf(first, oldest)), first
			return false
		},
	}
	switch p.origin {
	case wire.FromTime:
		walk.Gone, walk.Wanted = refuseGone, func(end index.Place) bool { return end.Time >= int64(p.from) }
	case wire.FromOffset:
		walk.Gone, walk.Wanted = refuseGone, func(end index.Place) bool { return end.Offset > wire.Offset(p.from) }
		walk.Visit = func(first index.Pointer) bool {
			start = indexOf(first, wire.Offset(p.from))
			return false
		}
	}
	for i := range p.trees {
		if walk.Stream = p.streams[i]; p.origin == wire.FromOldest && !p.meetsTrims { // Any other read must meet what it has missed.
			oldest = p.startOf(i)
		}
		if err := p.trees[i].Walk(walk); err != nil {
			return 0, err
		}
		p.noteEarlier(i, oldest > 0, hasExpired)
		hasExpired = false
	}
	if p.origin == wire.FromTime && p.wholeLog && start < p.end {
		return p.locateInFrame(source, startPointer)
	}
	return start, nil
}

// locateInFrame finishes a search by time in the whole log, whose index leads only as far as a frame.
func (p *pull) locateInFrame(source index.Source, frame index.Pointer) (wire.Index, error) {
	pieces, err := source.Fetch([]index.Pointer{frame}, index.IsFrame)
	if err != nil {
		return 0, err
	}
	start := frame.End.Index
	err = wire.Frame(pieces[0]).Batches(func(delivery wire.Delivery) {
		p.work++
		time := delivery.Batch.MaxTime()
		if time > frame.End.Time { // The index did not believe it: see wire.FromTime.
			time = wire.Frame(pieces[0]).Time()
		}
		if time >= int64(p.from) {
			start = min(start, delivery.Index)
		}
	})
	return start, err
}

func refuseGone() error { return errGone }

// gather finds about a budget's worth of pointers from an index on, in the log's order, and the index up to which
// they are complete.
//
// Any one stream might fill the budget, but to collect a budget from each of a thousand would be ruinous. So whenever
// two budgets have been collected they are merged and cut back to one, which lowers the index that the remaining streams
// are searched to. Streams can be arranged so that this never helps, so after maxMerges each gets only an equal share.
func (p *pull) gather(source index.Source, from wire.Index) (matches []found, next wire.Index, err error) {
	if next = min(p.until, p.end); p.stopsShort {
		next = min(next, p.stop)
	}
	if from >= next {
		return nil, from, nil
	}
	if p.wholeLog && len(p.views) > 0 && from < p.views[0].Base.End.Index {
		return p.gatherCollected(source, from)
	}
	matches = p.matches[:0]
	share, collected, merges := p.budget, 0, 0
	for i := range p.trees {
		size, others := 0, len(matches)
		err := p.walkKept(i, from, index.Walk{
			Source: source, Blocks: p.blocks, Floor: p.floor, Gone: refuseGone, Stream: p.streams[i], StandIns: p.standIns,
			Wanted: func(end index.Place) bool { return end.Index > from },
			Visit: func(pointer index.Pointer) bool {
				if pointer.First() >= next {
					return false
				}
				p.work++
				matches = append(matches, found{pointer, i})
				size += p.cost(matches[len(matches)-1])
				if p.hasEnough(size, share) {
					next = min(next, pointer.End.Index)
				}
				return pointer.End.Index < next
			},
		})
		if hole, isHole := err.(*index.Hole); isHole && hole.From > from {
			next = min(next, hole.From) // What comes before the lost entries can still be read.
		} else if err != nil && !p.rehearsal.passes(err, matches[others:]) {
			return nil, 0, err
		}
		collected, next = collected+size, min(next, p.end)
		if collected >= 2*p.budget && merges < maxMerges {
			matches, next = p.merge(matches, next)
			collected = p.budget
			merges++
		}
		if merges == maxMerges {
			share = 2 * p.budget / len(p.trees)
		}
	}
	p.matches = matches
	matches, next = p.merge(matches, next)
	return matches, next, nil
}

func (p *pull) hasEnough(size, share int) bool { return size >= share || p.isLate != nil && p.isLate() }

// merge puts matches in the log's order, and keeps those that come before next and fit in the budget.
func (p *pull) merge(matches []found, next wire.Index) ([]found, wire.Index) {
	if len(p.trees) > 1 {
		slices.SortFunc(matches, func(a, b found) int { return cmp.Compare(a.End.Index, b.End.Index) })
	}
	size := 0
	for i, match := range matches {
		if match.First() >= next || size >= p.budget {
			return matches[:i], min(next, match.First())
		}
		size += p.cost(match)
	}
	return matches, next
}

func (p *pull) cost(match found) int {
	return max(p.leastCost, int(match.Length)+len(p.streams[match.stream])+deliveryFraming)
}

// assemble fetches what the pointers lead to. From the cache it touches none of the entries' own bytes.
func (p *pull) assemble(source index.Source, matches []found, from, next wire.Index) ([]wire.Delivery, error) {
	if len(matches) == 0 {
		return nil, nil
	}
	p.pointers = p.pointers[:0]
	for _, match := range matches {
		p.pointers = append(p.pointers, match.Pointer)
	}
	pieces, isFetched := source.(fetched)
	if !isFetched {
		var err error
		if pieces, err = index.FetchUnordered(source, p.pointers, p.check()); err != nil {
			return nil, err
		}
	}
	if p.wholeLog {
		return p.unframe(pieces, from, next)
	}
	deliveries := make([]wire.Delivery, len(matches))
	for i, match := range matches {
		deliveries[i] = wire.Delivery{Stream: p.streams[match.stream], Index: match.First(), Batch: pieces[i]}
	}
	return deliveries, nil
}

// unframe lists the batches of some frames that have entries in a range.
func (p *pull) unframe(frames [][]byte, from, next wire.Index) ([]wire.Delivery, error) {
	lists := make([][]wire.Delivery, len(frames))
	for i, frame := range frames {
		var err error
		if lists[i], err = p.contents.of(frame); err != nil {
			return nil, err
		}
	}
	deliveries := slices.Concat(lists...)
	p.work += len(deliveries)
	startingFrom := func(index wire.Index) int {
		return sort.Search(len(deliveries), func(i int) bool { return deliveries[i].Index >= index })
	}
	return deliveries[max(startingFrom(from+1)-1, 0):startingFrom(next)], nil
}
