package segments

import (
	"slices"

	"tideline/internal/core/wire"
)

// ArchiveTerms lists the members whose settings let old entries leave the archive. It is never changed in place.
type ArchiveTerms []wire.ArchiveTerms

// Of is one replica's terms, which keep everything if it has not said.
func (ts ArchiveTerms) Of(node wire.NodeID) wire.ArchiveTerms {
	if at := slices.IndexFunc(ts, func(terms wire.ArchiveTerms) bool { return terms.Node == node }); at >= 0 {
		return ts[at]
	}
	return wire.ArchiveTerms{Node: node}
}

// With replaces one replica's terms.
func (ts ArchiveTerms) With(latest wire.ArchiveTerms) ArchiveTerms {
	if ts = ts.Without([]wire.NodeID{latest.Node}); latest.Expires() {
		ts = append(ts, latest)
	}
	return ts
}

func (ts ArchiveTerms) Without(removed []wire.NodeID) ArchiveTerms {
	return slices.DeleteFunc(slices.Clone(ts), func(terms wire.ArchiveTerms) bool { return slices.Contains(removed, terms.Node) })
}
