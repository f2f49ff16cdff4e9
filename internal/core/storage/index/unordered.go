package index

import (
	"cmp"
	"slices"
)

// FetchUnordered is Source.Fetch for pointers in any order. An entry that the cleaner has copied lies after later ones.
func FetchUnordered(source Source, pointers []Pointer, check Check) ([][]byte, error) {
	byPosition := func(a, b Pointer) int { return cmp.Compare(a.At, b.At) }
	if slices.IsSortedFunc(pointers, byPosition) {
		return source.Fetch(pointers, check)
	}
	sorted := slices.SortedFunc(slices.Values(pointers), byPosition)
	fetched, err := source.Fetch(sorted, check)
	if err != nil {
		return nil, err
	}
	pieces := make([][]byte, len(pointers))
	for i, p := range pointers {
		at, _ := slices.BinarySearchFunc(sorted, p, byPosition)
		pieces[i] = fetched[at]
	}
	return pieces, nil
}
