package packs

import (
	"errors"
	"slices"

	"tideline/internal/core/storage/index"
	"tideline/internal/core/wire"
)

// ErrNotCollected is the cause of the loss of an index block that a collection did not copy.
var ErrNotCollected = errors.New("it lay in a part of the log that was given up")

// Rebuild is an index.Rebuild for such a block. It reads the directories of the packs that its entries may be in.
type Rebuild struct {
	lost     index.LostBlock
	finder   Finder
	losses   LossReader
	read     index.Place // The last pack's.
	gathered *index.Regathering
	result   index.StandIn
}

// NewRebuild takes the tree of the whole log's base.
func NewRebuild(lost index.LostBlock, whole index.Tree) *Rebuild {
	start := index.Place{Index: lost.After.Index, Offset: whole.End.Offset}
	return &Rebuild{lost: lost, finder: Finder{Base: whole}, read: start, gathered: index.NewRegathering(lost)}
}

// Result is the stand-in, once there is one.
func (r *Rebuild) Result() (standIn index.StandIn, done bool) { return r.result, r.result != nil }

// IsNeeded is always true, since nothing puts the block back.
func (r *Rebuild) IsNeeded(index.Log) bool { return true }

// Step reads one pack. After an error the Rebuild is of no use.
func (r *Rebuild) Step(log index.Log) error {
	items, err := r.finder.load(log, func(end index.Place) bool { return end.Index > r.read.Index || end.Offset > r.read.Offset })
	if err != nil || len(items) == 0 {
		return errors.Join(err, errors.New("the packs do not give a lost block's entries"))
	}
	var own []index.Pointer
	for _, item := range items {
		if !item.IsGap() && item.Stream == r.lost.Stream {
			own = append(own, item.Pointer)
		}
	}
	data, err := log.Fetch(own, IsItem)
	for i := 0; i < len(items) && err == nil && r.result == nil; i++ {
		var content []byte
		item := items[i]
		if !item.IsGap() && item.Stream == r.lost.Stream {
			content, data = data[0], data[1:]
		}
		if r.read = (index.Place{Index: item.End.Index, Offset: wire.Offset(item.Was)}); item.End.Index > r.lost.After.Index {
			err = r.add(item, content)
		}
	}
	return err
}

func (r *Rebuild) add(item Item, content []byte) error {
	switch p := item.Pointer; {
	case item.IsGap():
		if err := r.addGap(item); err != nil {
			return err
		}
	case content == nil:
	case item.IsBlock():
		return r.gathered.AddBlock(content, item.Was)
	default:
		p.At, p.End.Time = item.Was, wire.Batch(content).MaxTime() // A directory has the whole log's times.
		r.gathered.AddBatch(p)
	}
	if item.End.Index >= r.lost.Block.End.Index {
		r.result = r.gathered.Finish()
	}
	return nil
}

// addGap places the stream's own removed entries where the gap names them, so that a loss nearby is not taken for theirs.
func (r *Rebuild) addGap(gap Item) error {
	losses, err := r.losses.In(gap)
	losses = slices.DeleteFunc(losses, func(l Loss) bool { return l.IsPrefix || l.Stream != r.lost.Stream })
	r.gathered.AddGap(gap.First, gap.End.Index, gap.Was, gap.Cause == wire.CauseLost)
	if len(losses) == 1 && !losses[0].IsVague && gap.Cause == wire.CauseTrimmed {
		own := losses[0]
		first := index.Place{Index: own.From, Offset: own.Offsets.From, Time: own.Time}
		r.gathered.AddRemoved(first, index.Place{Index: own.Until, Offset: own.Offsets.Until, Time: own.Time}, gap.Was)
	}
	return err
}
