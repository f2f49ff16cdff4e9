package wire

import "sort"

// FoundRows is what a listener has read from the files of rows for a bundle's appends. It never leaves the process.
type FoundRows struct {
	Generation uint64     // Of the state that named the files.
	Rows       []FoundRow // In the order of their writes.
}

// FoundRow has a nil value if the files are known to lack the name.
type FoundRow struct {
	Write int
	LoadedRow
}

// Between is the rows of some of the bundle's writes.
func (f *FoundRows) Between(from, to int) []FoundRow {
	reaching := func(write int) int {
		return sort.Search(len(f.Rows), func(i int) bool { return f.Rows[i].Write >= write })
	}
	return f.Rows[reaching(from):reaching(to)]
}
