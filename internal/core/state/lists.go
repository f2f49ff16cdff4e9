package state

import (
	"cmp"
	"slices"
	"strings"
)

// listsByName is an index. Each list is in order, and none is empty.
type listsByName[T cmp.Ordered] map[string][]T

func (lists *listsByName[T]) set(name string, element T, isWanted bool) {
	old := (*lists)[name]
	switch list := withElement(old, element, isWanted); {
	case len(list) == len(old):
	case len(list) == 0:
		delete(*lists, name)
	case *lists == nil:
		*lists = listsByName[T]{strings.Clone(name): list}
	default:
		(*lists)[strings.Clone(name)] = list // The name may point into a frame.
	}
}

func withElement[T cmp.Ordered](sorted []T, element T, isWanted bool) []T {
	switch at, found := slices.BinarySearch(sorted, element); {
	case isWanted && !found:
		return slices.Insert(sorted, at, element)
	case found && !isWanted:
		return slices.Delete(sorted, at, at+1)
	}
	return sorted
}
