package streams

import "tideline/internal/core/state/table"

// PrefetchAbsent prepares for a name that memory is likely to lack.
func (t *Table) PrefetchAbsent(k table.Key) {
	t.Young.Prefetch(k)
	t.Older.Prefetch(k)
}

// How much of a page to ask for, from the start of a row. A row that changes moves the rest of its page.
const BytesToRead, BytesToChange = 128, 512

// PrefetchOlder follows the last step for some streams, and prepares for those that are not young.
func (t *Table) PrefetchOlder(young, older *table.Prefetcher[Row]) {
	older.Count = 0
	for i, k := range young.Keys[:young.Count] {
		if young.Slots[i] < 0 {
			older.AddKey(&t.Older, k)
			t.Found.Newer.Prefetch(k.Hash)
			t.Found.older.Prefetch(k.Hash)
		}
	}
	if t.Older.Slots() > 0 {
		older.Finish(&t.Older, BytesToRead)
	}
}

// PrefetchNames prepares for the rows of up to table.PrefetchGroup streams.
func (t *Table) PrefetchNames(names []string, young, older *table.Prefetcher[Row]) {
	young.Count = 0
	for _, name := range names {
		young.Add(&t.Young, name)
	}
	if young.Finish(&t.Young, table.QuietRowBytes); t.summary.Cold.Generation > 0 {
		t.PrefetchOlder(young, older)
	}
}
