package packs

import (
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

// mostNames bounds a Names.
const mostNames = 64

// Names is the streams that lost entries in the gaps of one pack of the whole log, so that a read of other streams is not stopped by
// them. While there are too many, it keeps shorter and shorter prefixes.
type Names struct {
	sorted []string
	// shortBy is how much less than the longest name it keeps. One that fills that length stands for all that begin so.
	shortBy uint8
}

func (n *Names) length() int { return wire.MaxNameBytes - int(n.shortBy) }

// Concern reports whether a filter may take any of the streams.
func (n *Names) Concern(filter wire.Filter) bool {
	return slices.ContainsFunc(n.sorted, func(name string) bool {
		if len(name) < n.length() {
			return filter.Takes(name)
		}
		return strings.HasPrefix(name, filter.Prefix) || strings.HasPrefix(filter.Prefix, name)
	})
}

func (n *Names) add(name string) {
	name = name[:min(len(name), n.length())]
	if at, found := slices.BinarySearch(n.sorted, name); !found {
		n.sorted = slices.Insert(n.sorted, at, strings.Clone(name)) // It may point into a frame.
	}
	for len(n.sorted) > mostNames {
		n.shorten(n.shortBy + 1)
	}
}

func (n *Names) addAll(others *Names) {
	n.shorten(max(n.shortBy, others.shortBy))
	for _, name := range others.sorted {
		n.add(name)
	}
}

func (n *Names) shorten(by uint8) {
	n.shortBy = by
	for i, name := range n.sorted {
		n.sorted[i] = name[:min(len(name), n.length())]
	}
	n.sorted = slices.Compact(n.sorted)
}
