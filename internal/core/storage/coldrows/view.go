package coldrows

import (
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/wire"
)

// View is the files of rows as one state named them. It never changes, so a listener can search it before an append reaches the
// replica's turn. It may be of any age, since state.ColdPlan.TakeFound judges whether its results still hold.
type View struct {
	Generation uint64
	IsFlushing bool // See state.Cold.

	runs  rowfile.Runs
	cache rowfile.Cache
}

// View is nil while there are no files. It returns the same one until something changes.
func (k *Keeper) View() *View {
	cold := &k.State.Cold
	if len(cold.Runs) == 0 {
		return nil
	}
	if v := k.view; v == nil || v.Generation != cold.Generation || &v.runs[0] != &cold.Runs[0] || !v.cache.Is(k.cache) {
		k.view = &View{Generation: cold.Generation, IsFlushing: cold.IsFlushing(), runs: cold.Runs, cache: k.cache}
	}
	return k.view
}

// Search finds some named rows, and leaves out any that it cannot settle with a leaf. The Finder then sees to those: it fills the
// cache, borrows blocks and reports damage. Recycle is rowfile.Reader's.
func (v *View) Search(wanted []wire.FoundRow, source rowfile.Source, recycle func([]byte)) wire.FoundRows {
	reader := rowfile.Reader{Source: source, Recycle: recycle, Cache: v.cache, OnlyLeaves: true}
	found := wire.FoundRows{Generation: v.Generation, Rows: wanted[:0]}
	for _, row := range wanted {
		var isKnown bool
		if row.Value, isKnown = reader.Find(v.runs, row.Name); isKnown {
			found.Rows = append(found.Rows, row)
		}
	}
	return found
}
