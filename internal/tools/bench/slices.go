package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

// One machine's link would take many minutes to read every copy of a long run. So in a run of several parts each reads a slice of the
// log, and hands in only what the checker needs of it.

// slicing is the first part's word on what there is to audit.
type slicing struct {
	Until   wire.Index
	Holders []holder
}

// holder is a node that keeps the log. Before OwnFrom it would only pass on the archive's copy, which is the same for all.
type holder struct {
	ID      wire.NodeID
	OwnFrom wire.Index
}

// slice is what one part has read.
type slice struct {
	Entries []audit.Brief
	Copies  []*audit.Read // One for each holder.
}

// ownFrom is an index that is no later than the first which a node still has on its disk.
func (w *watch) ownFrom(id wire.NodeID) (index wire.Index) {
	firstLocal := w.latest().views[id].FirstLocal
	for _, taken := range w.all() {
		if view, answered := taken.views[id]; answered && view.OpenSegment < firstLocal {
			index = view.Entries
		}
	}
	return index
}

func (r *run) auditSlices(ctx context.Context, checker *audit.Checker, until wire.Index) (audit.Verdict, error) {
	order := &slicing{Until: until}
	for _, id := range r.holders() {
		order.Holders = append(order.Holders, holder{id, r.watch.ownFrom(id)})
	}
	if err := r.meeting.tell(note{Slicing: order}); err != nil {
		return audit.Verdict{}, err
	}
	whole, err := r.readSlice(ctx, order)
	if err != nil {
		return audit.Verdict{}, err
	}
	r.setProgress(func() string { return "checking all parts' slices of the log" })
	notes, err := r.meeting.hear(ctx)
	if err != nil {
		return audit.Verdict{}, err
	}
	for _, heard := range slices.Insert(notes, 0, note{Slice: whole}) {
		if heard.Slice == nil || len(heard.Slice.Copies) != len(order.Holders) {
			return audit.Verdict{}, errors.New("a part's slice is not of this run")
		}
		for i := range heard.Slice.Entries {
			checker.NextBrief(&heard.Slice.Entries[i])
		}
		for i := 0; i < len(whole.Copies) && heard.Slice != whole; i++ {
			whole.Copies[i].Extend(heard.Slice.Copies[i])
		}
	}
	return checker.Finish(whole.Copies...), nil
}

// readSlice takes the log from another holder in each part, which spreads the reads of the archive.
func (r *run) readSlice(ctx context.Context, order *slicing) (*slice, error) {
	bound := func(part int) wire.Index {
		return r.scope.From + (order.Until-r.scope.From)*wire.Index(part)/wire.Index(r.part.count())
	}
	from, until, source := bound(r.part.index()), bound(r.part.index()+1), r.part.index()%len(order.Holders)
	own := &slice{Entries: make([]audit.Brief, 0, until-from)}
	isSpared := func(i int) bool { return i != source && until <= order.Holders[i].OwnFrom }
	var read atomic.Int64
	r.setProgress(func() string {
		return fmt.Sprintf("auditing indexes %d to %d: %d entries read", from, until, read.Load())
	})
	group, ctx := errgroup.WithContext(ctx)
	for i, one := range order.Holders {
		copied := audit.NewRead(fmt.Sprintf("replica %d", one.ID), nil, from)
		if own.Copies = append(own.Copies, copied); isSpared(i) {
			continue
		}
		group.Go(func() error {
			return r.readCopy(ctx, one.ID, from, until, &read, func(entry *audit.Entry) {
				if _ = copied.Deliver(entry); i == source {
					own.Entries = append(own.Entries, audit.BriefOf(r.seed, entry))
				}
			})
		})
	}
	err := group.Wait()
	for i := range own.Copies {
		if isSpared(i) {
			own.Copies[i].Extend(own.Copies[source])
		}
	}
	return own, err
}
