package table

import (
	"cmp"
	"slices"
	"strings"
)

// Lists is an index. Each list is in order, and none is empty.
type Lists[T cmp.Ordered] map[string][]T

func (lists *Lists[T]) Set(name string, element T, isWanted bool) {
	old := (*lists)[name]
	switch list := WithElement(old, element, isWanted); {
	case len(list) == len(old):
	case len(list) == 0:
		delete(*lists, name)
	case *lists == nil:
		*lists = Lists[T]{strings.Clone(name): list}
	default:
		(*lists)[strings.Clone(name)] = list // The name may point into a frame.
	}
}

func WithElement[T cmp.Ordered](sorted []T, element T, isWanted bool) []T {
	switch at, found := slices.BinarySearch(sorted, element); {
	case isWanted && !found:
		return slices.Insert(sorted, at, element)
	case found && !isWanted:
		return slices.Delete(sorted, at, at+1)
	}
	return sorted
}
