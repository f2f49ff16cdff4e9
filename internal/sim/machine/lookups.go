package machine

import (
	"tideline/internal/core/storage/coldrows"
	"tideline/internal/core/storage/rowfile"
	"tideline/internal/core/wire"
)

// lookups does what a real listener's do. Files never change, so a search of an old view stands for one that took long to reach the
// turn: its rows may since have been loaded, changed, deleted, merged or written out again. It does not guess which rows are in memory.
type lookups struct {
	process *process
	views   []*coldrows.View // The last of each of a few generations, oldest first.
}

func (l *lookups) attachRows(bundle *wire.UserBundle) {
	const keptViews = 6
	m, view := l.process.machine, l.process.replica.RowsView()
	if last := len(l.views) - 1; view != nil && last >= 0 && l.views[last].Generation == view.Generation {
		l.views[last] = view
	} else if view != nil {
		l.views = append(l.views[max(len(l.views)+1-keptViews, 0):], view)
	}
	if len(l.views) == 0 || m.random.OneIn(3) {
		return
	}
	if view == nil || m.random.OneIn(2) {
		view = l.views[m.random.Below(len(l.views))]
	}
	var wanted []wire.FoundRow
	for write := range bundle.Len() {
		for _, batch := range bundle.Write(write).(*wire.AppendRequest).Batches {
			if bundle.Batches(write) <= wire.MaxPlainBatches {
				wanted = append(wanted, wire.FoundRow{Write: write, LoadedRow: wire.LoadedRow{Name: batch.Stream}})
			}
		}
	}
	bundle.Found = view.Search(wanted, func(file *rowfile.File, at, length int) []byte {
		return m.Disk.Visible(rowfile.Name(file.RowFileID), int64(at), length)
	}, nil)
}
